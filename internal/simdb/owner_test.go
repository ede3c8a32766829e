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
	whole := written.wholeCopy()
	copied.must(func() error { return restore(copied, whole) })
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

func TestAKeyThatHashesToAnotherShardIsRefused(t *testing.T) {
	keys := map[int]string{}
	for key := "k"; len(keys) < 2; key += "k" {
		keys[command.SlotOf([]byte(key), 2)] = key
	}
	n := newPrimary(t, newWorld(t, 1), Options{Owner: "fleet/s1"})
	n.expect(set(keys[1], "stray"), command.Done) // its record does not say yet how the keys are divided
	n.origin = &api.Origin{Group: "main", Slot: 0, Slots: 2}
	n.start()
	n.promote(2)
	for _, key := range []string{keys[0], "cart:{" + keys[0] + "}", "{@s1}" + keys[1]} {
		n.expect(set(key, "v"), command.Done)
	}
	for _, r := range []command.Request{set(keys[1], "v"), get(keys[1]), set("cart:{"+keys[1]+"}", "v")} {
		n.expect(r, command.Refused)
	}
	n.expect(del(keys[1]), command.Done)
	n.expect(del(keys[1]), command.Refused) // an answer of 0 would say that the key does not exist

	n.origin = &api.Origin{Group: "later"}
	n.start()
	n.promote(3)
	n.expect(set(keys[0], "v"), command.Refused)
	n.expect(set("{@s1}own", "v"), command.Done)
}
