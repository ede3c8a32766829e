package port

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/pgwire"
)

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
		s, before := portSession{requests: pgwire.Pipeline{Asked: c.asked}}, encode(c.before...)
		if got := s.beforeUnjudged(append(before, encode(c.after...)...)); got != len(before) {
			t.Errorf("%s: it begins after %d bytes, not %d", name, len(before), got)
		}
	}
}

func TestAChainedRollbackIsNotTakenForOneToASavepoint(t *testing.T) {
	s := portSession{requests: pgwire.Pipeline{Asked: 1}}
	s.hints.take(encode(&pgproto3.Query{String: "savepoint a; ROLLBACK AND\n CHAIN"}), s.noteMessage)
	before := encode(&pgproto3.CommandComplete{CommandTag: []byte("SAVEPOINT")}, &pgproto3.CommandComplete{CommandTag: []byte("ROLLBACK")})
	if got := s.beforeUnjudged(append(before, readyBusy...)); got != len(before) {
		t.Errorf("it begins after %d bytes, not %d", got, len(before))
	}
}

func TestACommitIsFoundThoughTwoReadsSplitIt(t *testing.T) {
	commit := encode(&pgproto3.CommandComplete{CommandTag: []byte("COMMIT")})
	for split := range commit {
		s := portSession{requests: pgwire.Pipeline{Asked: 1}}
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
		"a Parse":                {sent{&pgproto3.Parse{}, flush}, heard{&pgproto3.ParseComplete{}}, true},
		"a suspended Execute":    {sent{&pgproto3.Execute{}, flush}, heard{&pgproto3.PortalSuspended{}}, false},
		"a query that runs":      {sent{&pgproto3.Query{}}, nil, false},
		"a transaction, a Flush": {sent{&pgproto3.Query{}, flush}, heard{&pgproto3.ReadyForQuery{TxStatus: 'T'}}, false},
	} {
		s := portSession{requests: pgwire.Pipeline{Asked: 1}}
		s.answers.hasValues([]byte(readyIdle))
		s.answers.Idle = false // as after any request
		s.requests.Take(encode(c.sent...))
		if s.answers.hasValues(encode(c.heard...)); s.beginsTransaction() != c.judged {
			t.Errorf("after %s, that the next request is judged is %v", name, !c.judged)
		}
	}
}
