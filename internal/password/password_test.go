package password

import (
	"encoding/base64"
	"testing"
)

func TestAVerifierAdmitsOnlyItsPassword(t *testing.T) {
	verifier := For("pencil", "10.0.0.1")
	parsed, err := Parse(verifier)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]*Checker{"parsed": parsed, "known": Known("pencil", "10.0.0.1")} {
		for _, given := range []string{"", string(verifier), "pencil", "Pencil", "pencil", string(verifier)} {
			if got := c.Admits([]byte(given)); got != (given == "pencil") {
				t.Errorf("%s: %q is admitted: %t", name, given, got)
			}
		}
		if c.Verifier() != verifier {
			t.Errorf("%s: the verifier is %s", name, c.Verifier())
		}
	}
	if verifier == For("pencil", "10.0.0.2") {
		t.Error("two machines have one verifier")
	}
	for _, damaged := range []Verifier{"pencil", verifier[:len(verifier)-2], "SCRAM-SHA-256$0" + verifier[len("SCRAM-SHA-256$4096"):]} {
		if _, err := Parse(damaged); err == nil {
			t.Errorf("%q is taken for a verifier", damaged)
		}
	}
}

// The salt and password are those of RFC 7677's example.
func TestAVerifierIsTheStandardOne(t *testing.T) {
	salt, _ := base64.StdEncoding.DecodeString("W22ZaJ0SNY7soEsUEjb6gQ==")
	const want = "SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU="
	for _, password := range []string{"pencil", "pen\u00adcil"} { // a soft hyphen is dropped, as clients do
		if got := Derive(password, salt, 4096); got != want {
			t.Errorf("%q gives %s", password, got)
		}
	}
}
