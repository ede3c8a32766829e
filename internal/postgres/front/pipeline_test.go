package front

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func encode[M pgproto3.Message](messages ...M) (stream []byte) {
	for _, m := range messages {
		stream, _ = m.Encode(stream)
	}
	return stream
}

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
			var q pipeline
			for i, turn := range strings.Fields(talk) {
				for piece := range slices.Chunk(messages(strings.Trim(turn, "-.!")), size) {
					if i%2 == 0 {
						q.take(piece)
					} else {
						q.hear(piece)
					}
				}
				if q.answered(q.readies) != strings.HasSuffix(turn, ".") || q.lost != strings.HasSuffix(turn, "!") {
					t.Fatalf("%s, in pieces of %d, after turn %d: %+v", name, size, i, q)
				}
			}
		}
	}
}

func TestATransactionThatNoRequestBeganIsFoundInTheAnswers(t *testing.T) {
	type messages = []pgproto3.BackendMessage
	row, commit := &pgproto3.DataRow{}, &pgproto3.CommandComplete{CommandTag: []byte("COMMIT")}
	tag := func(text string) *pgproto3.CommandComplete {
		return &pgproto3.CommandComplete{CommandTag: []byte(text)}
	}
	savepoint, rollback, setting := tag("SAVEPOINT"), tag("ROLLBACK"), &pgproto3.ParameterStatus{Name: "TimeZone"}
	idle, busy := &pgproto3.ReadyForQuery{TxStatus: 'I'}, &pgproto3.ReadyForQuery{TxStatus: 'T'}
	for name, c := range map[string]struct {
		asked         int
		before, after messages
	}{
		"one query":           {1, nil, messages{row, idle}},
		"one transaction":     {2, nil, messages{row, busy, commit, idle}},
		"a pipeline":          {2, messages{row, idle}, messages{row, idle}},
		"COMMIT AND CHAIN":    {1, messages{commit}, messages{busy}},
		"a read after COMMIT": {1, messages{row, commit}, messages{row, idle}},

		"a setting that is undone":      {1, nil, messages{savepoint, rollback, setting, busy}},
		"a read after that":             {1, messages{savepoint, rollback, setting}, messages{row, idle}},
		"a notice after COMMIT":         {1, messages{commit}, messages{&pgproto3.NoticeResponse{}, tag("CALL"), idle}},
		"a lone ROLLBACK":               {1, nil, messages{rollback, idle}},
		"a read after ROLLBACK":         {1, messages{rollback}, messages{row, idle}},
		"the same with a savepoint":     {1, messages{savepoint, rollback}, messages{row, idle}},
		"BEGIN after ROLLBACK":          {1, messages{savepoint, rollback}, messages{tag("BEGIN"), busy}},
		"ROLLBACK AND CHAIN":            {1, messages{rollback}, messages{busy}},
		"ROLLBACK TO":                   {1, nil, messages{savepoint, rollback, busy}},
		"ROLLBACK TO, and then RELEASE": {1, nil, messages{savepoint, rollback, tag("RELEASE"), row, busy}},
	} {
		s, before := portSession{requests: pipeline{asked: c.asked}}, encode(c.before...)
		if got := s.beforeUnjudged(append(before, encode(c.after...)...)); got != len(before) {
			t.Errorf("%s: it begins after %d bytes, not %d", name, len(before), got)
		}
	}
}

func TestAChainedRollbackIsNotTakenForOneToASavepoint(t *testing.T) {
	s := portSession{requests: pipeline{asked: 1}}
	s.hints.take(encode(&pgproto3.Query{String: "savepoint a; ROLLBACK AND\n CHAIN"}), s.noteMessage)
	before := encode(&pgproto3.CommandComplete{CommandTag: []byte("SAVEPOINT")}, &pgproto3.CommandComplete{CommandTag: []byte("ROLLBACK")})
	if got := s.beforeUnjudged(append(before, readyBusy...)); got != len(before) {
		t.Errorf("it begins after %d bytes, not %d", got, len(before))
	}
}

func TestACommitIsFoundThoughTwoReadsSplitIt(t *testing.T) {
	commit := encode(&pgproto3.CommandComplete{CommandTag: []byte("COMMIT")})
	for split := range commit {
		s := portSession{requests: pipeline{asked: 1}}
		s.answers.hasValues(commit[:split])
		if got := s.beforeUnjudged(slices.Concat(commit[split:], encode(&pgproto3.DataRow{}))); got != len(commit)-split {
			t.Errorf("split after %d bytes, the next transaction begins after %d more", split, got)
		}
	}
}

func TestARequestIsJudgedUntilOneHasBegunATransaction(t *testing.T) {
	type sent = []pgproto3.FrontendMessage
	type heard = []pgproto3.BackendMessage
	flush, closing, closed := &pgproto3.Flush{}, &pgproto3.Close{ObjectType: 'S'}, &pgproto3.CloseComplete{}
	commit := &pgproto3.CommandComplete{CommandTag: []byte("COMMIT")}
	for name, c := range map[string]struct {
		sent   sent
		heard  heard
		judged bool
	}{
		"a Flush":                {sent{flush}, nil, true},
		"a Close":                {sent{closing, flush}, heard{closed}, true},
		"a COMMIT with no Sync":  {sent{&pgproto3.Execute{}, closing, flush}, heard{commit, closed}, true},
		"a Parse":                {sent{&pgproto3.Parse{}, flush}, heard{&pgproto3.ParseComplete{}}, false},
		"a query that runs":      {sent{&pgproto3.Query{}}, nil, false},
		"a transaction, a Flush": {sent{&pgproto3.Query{}, flush}, heard{&pgproto3.ReadyForQuery{TxStatus: 'T'}}, false},
	} {
		s := portSession{requests: pipeline{asked: 1}}
		s.answers.hasValues([]byte(readyIdle))
		s.answers.idle = false // as after any request
		s.requests.take(encode(c.sent...))
		if s.answers.hasValues(encode(c.heard...)); s.beginsTransaction() != c.judged {
			t.Errorf("after %s, that the next request is judged is %v", name, !c.judged)
		}
	}
}

func TestASessionIsNotBetweenTransactionsWithinANotification(t *testing.T) {
	s := new(gatewaySession)
	s.answers.hasValues([]byte(readyIdle))
	for rest := encode(&pgproto3.NotificationResponse{Channel: "paid"}); len(rest) > 0; rest = rest[1:] {
		if s.answers.hasValues(rest[:1]); s.betweenTransactions() != (len(rest) == 1) {
			t.Fatalf("with %d bytes to come, that it may end is %v", len(rest)-1, s.betweenTransactions())
		}
	}
}
