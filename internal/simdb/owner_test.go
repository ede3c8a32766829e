package simdb

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/command"
)

func TestAnotherShardsDataIsNeverContinued(t *testing.T) {
	w := newWorld(t, 1)
	written, unmarked := newPrimary(t, w, Options{Owner: "fleet/s1"}), newPrimary(t, w, Options{})
	written.count(3)
	unmarked.count(3)
	unmarked.options.Owner = "fleet/s1"
	unmarked.start()
	copied := newNode(t, w, Options{Owner: "fleet/s1"})
	stream := written.wholeCopy()
	copied.must(func() error { return restore(copied, stream) })
	for name, n := range map[string]*node{"written": written, "from an earlier version": unmarked, "copied": copied} {
		other := newNode(t, w, Options{Owner: "fleet/s2"})
		other.disk.Replace(n.disk)
		if other.start(); other.State().Disk != api.Disk_DISK_DAMAGED {
			t.Errorf("data that was %s is taken by another shard: %+v", name, other.State())
		}
		n.start()
		if n.promote(2); n.expect(get("n"), command.Done).Value != "3" {
			t.Errorf("data that was %s is lost to its own shard", name)
		}
	}
}

func TestAKeyThatNamesAnotherShardIsRefused(t *testing.T) {
	n := newPrimary(t, newWorld(t, 1), Options{})
	n.expect(set("{@s2}stray", "v"), command.Done)
	n.options.Owner = "fleet/s1"
	n.start()
	n.promote(2)
	n.expect(set("{@s1}own", "v"), command.Done)
	for _, r := range []command.Request{set("{@s2}stray", "w"), incr("{@s11}n", command.ID{}), get("{@s2}stray")} {
		n.expect(r, command.Refused)
	}
	if removed := n.expect(del("{@s2}stray"), command.Done).Int; removed != 1 {
		t.Errorf("%d stray keys were deleted", removed)
	}
}
