package pgwire

import "testing"

func messages(kinds string) (all []byte) {
	for _, kind := range []byte(kinds) {
		all = append(all, kind, 0, 0, 0, 5, 'I')
	}
	return all
}

// Each letter is a message. A turn is what the server says, and what it may be given after that.
func TestAPipelineGoesOnARequestAtATime(t *testing.T) {
	for name, c := range map[string]struct {
		sent  string
		turns [][2]string
	}{
		"batches and queries":        {"PBEBESQQ", [][2]string{{"", "PBEBES"}, {"12C2C", ""}, {"Z", "Q"}, {"CZ", "Q"}}},
		"a copy's data":              {"PBESddcSQ", [][2]string{{"", "PBESddcS"}, {"12GCZ", "Q"}}},
		"queries that are skipped":   {"PBEQQSQ", [][2]string{{"", "PBEQ"}, {"1E", "QS"}, {"Z", "Q"}}},
		"a query that fails instead": {"PBEQSQ", [][2]string{{"", "PBEQS"}, {"12CE", ""}, {"Z", ""}, {"Z", "Q"}}},
		"data with no copy":          {"PBESdcQQ", [][2]string{{"", "PBESdc"}, {"12CZ", "Q"}, {"CZ", "Q"}}},
		"a query amid a copy":        {"QdQQ", [][2]string{{"", "Qd"}, {"G", "Q"}}},
	} {
		var requests Pipeline
		var answers Answers
		waiting := messages(c.sent)
		for _, turn := range c.turns {
			answers.Take(messages(turn[0]))
			requests.Hear(messages(turn[0]))
			n := Givable(waiting, requests, &answers, AnyTransaction)
			if n != len(messages(turn[1])) {
				t.Fatalf("%s: after %q the server is given %q, want %s", name, turn[0], waiting[:n], turn[1])
			}
			requests.Take(waiting[:n])
			waiting = waiting[n:]
		}
	}
}
