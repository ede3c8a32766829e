package compare

import (
	"encoding/binary"
	"log/slog"
	"testing"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/mysqltest"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/shard"
)

// transaction returns the events of one with a number, and with a statement unless that is "".
func transaction(number uint64, statement string) []byte {
	const header, typeAt, lengthAt, firstBytes, queryType, textAt = 19, 4, 9, 80, 2, 14
	events := make([]byte, firstBytes)
	if statement != "" {
		query := append(append(make([]byte, header+textAt), statement...), 0, 0, 0, 0)
		query[typeAt], query[lengthAt] = queryType, byte(len(query))
		events = append(events, query...)
	}
	events[typeAt], events[lengthAt], events[header+1], events[header+49] = byte(binlog.Begin), firstBytes, 1, byte(len(events))
	binary.LittleEndian.PutUint64(events[header+17:], number)
	return events
}

func TestANewPrimaryOwesAStatementHoweverManyWritesHaveFollowedIt(t *testing.T) {
	log, err := txlog.Create(t.TempDir()+"/log", txlog.Options{Owner: "fleet/s0001"}, txlog.History{})
	mysqltest.Must(t, err)
	defer log.Close()
	const altered = 5
	frames := txlog.Entry{Position: shard.Position{Term: 1, Index: 1}}.AppendTo(nil)
	for index := uint64(2); index < searchStep*3/2; index++ {
		statement := map[bool]string{true: "alter table t force"}[index == altered]
		frames = txlog.Entry{Position: shard.Position{Term: 1, Index: index}, Transaction: transaction(index-1, statement)}.AppendTo(frames)
	}
	mysqltest.Must(t, log.Append(frames))
	w := NewWitness(nil, nil, log, slog.Default())
	if mysqltest.Must(t, w.inherit(t.Context(), nil)); w.unread.after >= altered || w.unread.upTo < altered {
		t.Fatalf("it owes %+v", w.unread)
	}
}
