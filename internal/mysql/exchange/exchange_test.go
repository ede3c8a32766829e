package exchange

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"cellmend/internal/mysql/wire"
	"cellmend/internal/readgate"
)

func ok(affected, status byte) string { return string([]byte{wire.OK, affected, 0, status, 0, 0}) }

// end is right both with DeprecateEOF and without.
func end(status byte) string { return string([]byte{wire.EOF, 0, 0, status, 0}) }

const (
	column  = "\x03def"
	failure = "\xff\x26\x04#23000Duplicate"
	// between is sent only without DeprecateEOF.
	between = "between"
)

type step struct {
	request string
	answers []string
	need    readgate.Need
}

func query(text string, need readgate.Need, answers ...string) step {
	return step{"\x03" + text, answers, need}
}

func packets(chosen wire.Capabilities, messages ...string) []byte {
	var stream bytes.Buffer
	conn := wire.Conn{W: &stream}
	for _, message := range messages {
		if message != between {
			_ = conn.Write([]byte(message))
		} else if chosen&wire.DeprecateEOF == 0 {
			_ = conn.Write([]byte(end(0)))
		}
	}
	return stream.Bytes()
}

func TestWhatAnswersNeed(t *testing.T) {
	const provisional, read, commit = readgate.Provisional, readgate.Read, readgate.Commit
	selectOne := func(need readgate.Need) step { return query("select 1", need, "\x01", column, between, "\x00", end(0)) }
	for name, steps := range map[string][]step{
		"a transaction": {
			query("BEGIN", provisional, ok(0, inTransaction)), query(" /* why */ Update t", read, ok(1, inTransaction)),
			query("delete from t", read, ok(0, inTransaction)), query("commit", commit, ok(0, 0)), selectOne(read),
		},
		"writes that commit": {query("insert into t", commit, ok(1, 0)), query("update t", commit, ok(0, 0))},
		"hidden commits": {
			query("insert into t", commit, failure), query("start transaction", commit, ok(0, inTransaction)),
			query("call p()", commit, ok(1, inTransaction)), query("commit and chain", commit, ok(0, inTransaction)),
			query("/*! replace into t */ select 1", commit, ok(0, 0)),
		},
		"several statements": {
			query("select 1; commit", commit, "\x01", column, between, end(moreResults), ok(0, 0)),
			query("insert; commit; begin; insert", commit, ok(1, inTransaction|moreResults), ok(0, moreResults), ok(1, inTransaction)),
			selectOne(read),
		},
		"prepared statements": {
			{"\x16insert into t values (?)", []string{"\x00\x07\x00\x00\x00\x00\x00\x01\x00", column, between}, read},
			{"\x16select 1", []string{"\x00\x08\x00\x00\x00\x01\x00\x00\x00", column, between}, read},
			{"\x17\x07\x00\x00\x00", []string{ok(1, inTransaction)}, read},
			{"\x17\x08\x00\x00\x00", []string{"\x01", column, end(cursorOpen)}, read},
			{"\x1c\x08\x00\x00\x00", []string{"\x00\x00", end(0)}, read},
			{request: "\x19\x07\x00\x00\x00"},
			{"\x17\x07\x00\x00\x00", []string{ok(1, inTransaction)}, commit},
		},
		"a long row": {
			query("select b", read, "\x01", column, between, strings.Repeat("\xfe", wire.MaxPacket+5), end(0)), selectOne(read),
		},
		"a command before the last answer": {{request: "\x03commit"}, selectOne(commit), selectOne(commit)},
		"a change of user":                 {{"\x11u", []string{"\xfeplugin"}, commit}, {"", []string{"\x01\x03", ok(0, 0)}, commit}, selectOne(read)},
		"a file": {
			query("load data", commit, "\xfbrows"), {request: "\x03 is no command here"}, {"", []string{ok(1, 0)}, commit}, selectOne(read),
		},
		"rare commands": {
			{"\x09", []string{"Uptime: 1"}, read}, {"\x04t", []string{column, end(0)}, read}, {"\x0d", []string{failure}, commit}, selectOne(read),
		},
	} {
		for chosen, piece := range map[wire.Capabilities]int{wire.Protocol41: 3, wire.Protocol41 | wire.DeprecateEOF: 4096} {
			tracker := NewTracker(chosen)
			for _, s := range steps {
				for part := range slices.Chunk(packets(chosen, s.request), piece) {
					tracker.Request(part)
				}
				var need readgate.Need
				for part := range slices.Chunk(packets(chosen, s.answers...), piece) {
					need = tracker.Answer(part)
				}
				if need != s.need {
					t.Errorf("%s, with the capabilities %#x: the answer to %q needs %d, want %d", name, chosen, s.request, need, s.need)
				}
			}
		}
	}
}

func TestWhichCommandsMayCommit(t *testing.T) {
	begin, changeUser := query("begin", 0, ok(0, inTransaction)), step{request: "\x11u", answers: []string{ok(0, 0)}}
	for name, test := range map[string]struct {
		chosen wire.Capabilities
		steps  []step
		may    bool
	}{
		"a write in a transaction":        {0, []step{begin, query("update t", 0)}, false},
		"a commit that has been answered": {0, []step{begin, query("commit", 0, ok(0, 0))}, false},
		"a read outside a transaction":    {0, []step{query("select pay()", 0)}, true},
		"a write after an error":          {0, []step{begin, query("update t", 0, failure), query("update t", 0)}, true},
		"the first of several statements": {wire.MultiStatements, []step{begin, query("update t; commit", 0)}, true},
		"a later one, after a change of user": {
			wire.MultiStatements, []step{changeUser, query("begin; commit", 0, ok(0, inTransaction|moreResults))}, true,
		},
	} {
		tracker := NewTracker(wire.Protocol41 | test.chosen)
		for _, s := range test.steps {
			tracker.Request(packets(0, s.request))
			for _, answer := range s.answers {
				tracker.Answer(packets(0, answer))
			}
		}
		if tracker.MayCommit() != test.may {
			t.Errorf("%s: MayCommit is %v", name, !test.may)
		}
	}
}

func TestAQuerysTextComesAfterItsAttributes(t *testing.T) {
	// They are a string, a NULL and a number.
	const attributes = "\x03\x01\x02\x01" + "\xfe\x00\x01a" + "\x06\x00\x01b" + "\x03\x00\x01c" + "\x02';" + "\x01\x00\x00\x00"
	tracker, command := NewTracker(wire.Protocol41|wire.QueryAttributes), []byte("\x03"+attributes+"do 1")
	for length := 1; length <= len(command); length++ {
		if got, want := tracker.Text(command[:length]), command[min(length, 1+len(attributes)):length]; !bytes.Equal(got, want) {
			t.Errorf("%q has the text %q, want %q", command[:length], got, want)
		}
	}
}
