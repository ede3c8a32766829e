package postgres

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/server"
)

func TestSlotWhoseConsumerAcknowledgesOneByteMoreOutlastsAFailover(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	a.run(insert("one"))
	consumer, err := a.dial(server.Superuser, "replication=database")
	must(t, err)
	consumer.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT changes LOGICAL 0/0 (proto_version '1', publication_names 'p')"})
	must(t, consumer.Frontend().Flush())
	// A follower that the write quorum does without takes the last chunk late, and the position with it.
	late := a.newNode()
	late.copyFrom(a)
	eventually(t, "the follower has a position just past its log", func() bool {
		// A position past the write quorum is passed on only in the slot's file. The server writes that at the first acknowledgement after it has decoded a checkpoint.
		a.run("checkpoint", "select pg_logical_emit_message(true, 'test', '')")
		end := a.engine.look().end
		eventually(t, "that is decoded", func() bool {
			return a.inside(fmt.Sprintf("select sent_lsn >= '%s' from pg_stat_replication join pg_replication_slots on pid = active_pid where slot_name = 'changes'", end)) == "t"
		})
		acknowledge(t, consumer, end+1)
		eventually(t, "the slot has moved", func() bool { return a.inside(slotPosition) == fmt.Sprint(end+1) })
		must(t, a.engine.slots.Publish(t.Context()))
		late.catchUp(a)
		v := late.engine.look()
		_, confirmed := v.slots.Set.Position("changes")
		return confirmed == v.end+1
	})
	stop()
	b.stop()
	failOver(a, late, 2)
	late.run(insert("two"))
	late.offers("two")
}
