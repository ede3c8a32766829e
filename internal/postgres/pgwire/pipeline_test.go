package pgwire

import (
	"slices"
	"strings"
	"testing"
)

// The client's messages and the server's take turns, with a letter for each. A dot follows each turn that leaves all answered,
// and an exclamation mark the one that must end the session.
func TestPipelineKnowsWhenAllIsAnsweredHoweverTheBytesAreSplit(t *testing.T) {
	for name, talk := range map[string]string{
		"a password":                          "p.",
		"two queries":                         "QQ TDCZ - CZ.",
		"two batches":                         "PBESEES 12CZ - sCZ.",
		"a batch with no end":                 "QEH CZC S Z.",
		"a simple COPY":                       "SQdc Z - GCZ.",
		"two of them in a query":              "QdScSdc GCGCZ.",
		"libpq's extended COPY":               "ES G ddc C S Z.",
		"that COPY with no wait":              "ESddcS GC - Z.",
		"that COPY with a bad row":            "ES G d E cS Z. Q TDC - Z.",
		"that COPY, failing before it reads":  "ES GEZ. dcS Z. Q C - Z.",
		"the same with no wait":               "ESdcS GEZ. Q Z - CZ.",
		"the same before a batch":             "ESdcS GEZ. PH Z - 1 S Z.",
		"a Sync amid a simple COPY":           "QdSc GEZ. Q Z - CZ.",
		"data that a pooler sends late":       "Qd GEZ. PBES 12CZ. dc. -. PBES 12 - CZ. Q T - CZ.",
		"data behind a batch that is no COPY": "PBESdc 12C - Z.",
		"queries that are skipped":            "PQFH E Q - S Z.",
		"a query that fails after a Parse":    "PQ 1EZ.",
		"a commit that fails":                 "ESQ CEZ - CZ.",
		"a command that may be skipped":       "ESdcQ GE!",
		"an answer too many":                  "Q CZ. -. Z!",
		"an answer of another kind":           "PS C!",
	} {
		for size := 1; size <= 40; size++ {
			var q Pipeline
			for i, turn := range strings.Fields(talk) {
				for piece := range slices.Chunk(messages(strings.Trim(turn, "-.!")), size) {
					if i%2 == 0 {
						q.Take(piece)
					} else {
						q.Hear(piece)
					}
				}
				if q.Answered(q.readies) != strings.HasSuffix(turn, ".") || q.Lost != strings.HasSuffix(turn, "!") {
					t.Fatalf("%s, in pieces of %d, after turn %d: %+v", name, size, i, q)
				}
			}
		}
	}
}
