package postgres

import (
	"fmt"
	"testing"
)

func TestAStandbyOfAdoptedDataMayLeadOnlyOnceItHasThePrimarysSlots(t *testing.T) {
	t.Parallel()
	primary := newPlainPrimary(t)
	primary.stop("fast")
	primary.options = " -c wal_level=logical"
	primary.start()
	conn := primary.connect()
	for _, sql := range []string{"create publication p for table t", createSlot, insert("unread")} {
		query(t, conn, sql)
	}
	dir, creds := t.TempDir(), hostCreds(t)
	primary.offer(dir)
	first, second := startNode(t, dir, creds), startNode(t, t.TempDir(), creds)
	must(t, first.do(func() error { return first.engine.Seed(1) }))
	second.copyFrom(first)
	publish, err := first.engine.slots.Exclude(t.Context())
	must(t, err)
	first.lead(1)
	stop := replicate(first, second)
	eventually(t, "the standby has the promotion", func() bool { v := second.engine.look(); return len(v.erasUpTo(v.end)) > 1 })
	if second.state().HasClientData || !first.state().Founder {
		t.Error("the standby could lead without the slot")
	}
	publish()
	eventually(t, "the standby may lead", func() bool { return second.state().HasClientData })
	stop()
	failOver(first, second, 2)
	if changes := second.run(fmt.Sprintf(changesOf, "peek")); changes != "unread" {
		t.Errorf("its slot gives %q", changes)
	}
}
