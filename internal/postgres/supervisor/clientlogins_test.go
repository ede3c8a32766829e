package supervisor

import "testing"

func TestATrialIsPutOffOnlyWhileOtherClientsGetIn(t *testing.T) {
	t.Parallel()
	// Each round is a letter: a client was Refused, one got In, Both happened, or nothing did. A T is a trial.
	for rounds, want := range map[string]string{
		".II.":       "....",
		"RR.R":       "TT.T",
		"BBBBBBBBBB": "....T....T",
		"BIIII.":     "....T.",
		"B..":        ".T.",
		"BR":         ".T",
	} {
		var c clientLogins
		var unadmitted, admitted int64
		var got string
		for _, round := range rounds {
			if round == 'R' || round == 'B' {
				unadmitted++
			}
			if round == 'I' || round == 'B' {
				admitted++
			}
			got += map[bool]string{true: "T", false: "."}[c.castDoubt(unadmitted, admitted)]
		}
		if got != want {
			t.Errorf("the rounds %s have the trials %s, not %s", rounds, got, want)
		}
	}
}
