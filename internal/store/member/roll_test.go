package member

import "testing"

func TestOnlyTheLongestLogsStartOnceAllHaveAnswered(t *testing.T) {
	short, long, later := waiter{"short", logEnd{2, 10}}, waiter{"long", logEnd{2, 20}}, waiter{"later", logEnd{3, 15}}
	for name, c := range map[string]struct {
		roll roll
		want string
	}{
		"all have rebooted": {roll{members: 3, waiting: []waiter{short, long, later}}, "long later "},
		"one runs":          {roll{members: 3, sure: 1, waiting: []waiter{short, long}}, "long "},
		"a majority runs":   {roll{members: 3, sure: 2, waiting: []waiter{long}}, ""},
		"one is silent":     {roll{members: 3, sure: 1, waiting: []waiter{long}}, ""},
		"one is in doubt":   {roll{members: 3, doubtful: 1, waiting: []waiter{short, long}}, ""},
		"it is alone":       {roll{members: 1, waiting: []waiter{long}}, ""},
	} {
		got := ""
		for _, w := range c.roll.waiting {
			if c.roll.picks(w.name) {
				got += w.name + " "
			}
		}
		if got != c.want {
			t.Errorf("%s: %q start, and %q should", name, got, c.want)
		}
	}
}
