package mysql

import (
	"errors"
	"testing"
)

const (
	family = `create table d.c (id int primary key, t int, foreign key (t) references d.t (id) on delete cascade);
		create table d.g (id int primary key, c int, foreign key (c) references d.c (id) on delete cascade);
		insert into d.t values (2, 2), (3, 3), (4, 4); insert into d.c select id, id from d.t; insert into d.g select id, id from d.t`
	deleteWithChild      = "use d; delete t, c from t left join c on c.t = t.id where t.id = 1"
	deleteWithGrandchild = "use d; delete t, g from t left join g on g.c = t.id where t.id = 2"
)

func TestADeletionOfRowsThatItsCascadeRemovedIsApplied(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string][]string{
		"plain":      nil,
		"compressed": {"binlog_transaction_compression=1", "binlog_row_image=MINIMAL", "replica_parallel_workers=4"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, func(o *Options) { o.Settings = append(o.Settings, settings...) })
			process := p.follower.server()
			p.primary.write(family)
			p.primary.write(deleteWithChild)
			p.expectAlike()
			await(t, "it is strict again", func() bool { return p.follower.ask("select @@replica_exec_mode") == "STRICT" })
			if p.follower.server() != process {
				t.Fatal("the follower's server was started again")
			}

			// The primary is killed before its commit, so no server has this one but by applying it.
			p.hold(deleteWithGrandchild)
			p.failOver()
			p.expectAlike()
			p.primary.expect(rows, "3 4")
		})
	}
}

func TestARowThatIsMissingBesideACascadeIsStillDamage(t *testing.T) {
	p := newPair(t)
	p.primary.write(family)
	p.settle()
	p.follower.meddle("set global read_only = 0", "delete from d.t where id = 4")
	p.primary.write("begin; " + deleteWithChild + "; update d.t set v = 0 where id = 4; commit")
	p.reseed("Update_rows event on table d.t")
}

// InnoDB lets a second thread use a parent while the first is still opening its children, and that thread's changes then cascade nowhere.
func TestAServerKnowsItsForeignKeysBeforeItAppliesAnything(t *testing.T) {
	p := newPair(t)
	p.primary.write(`create table d.p (id int primary key); create table d.c (id int primary key, foreign key (id) references d.p (id) on delete cascade);
		set foreign_key_checks = 0; create table d.b (id int primary key, foreign key (id) references d.absent (id))`)
	p.settle()
	p.follower.meddle("flush local engine logs")
	p.restartFollower(func() {})
	p.follower.expect("show open tables from d like 'c'", "d c 0 0")
	p.follower.expect("show open tables from d like 'p'", "d p 0 0")
}

// A server keeps an opened table for other sessions, with the locale that its opener had.
func TestTheGuardOpensTablesAsAnApplierWould(t *testing.T) {
	p := newPair(t)
	p.primary.write("create table d.m (id int primary key, at date, name text as (monthname(at)) stored, foreign key (id) references d.t (id))")
	p.settle()
	p.follower.adjust = []func(*Options){func(o *Options) {
		o.Settings = append(o.Settings, "lc_time_names=de_DE", "table_open_cache_instances=1")
	}}
	p.restartFollower(func() {})
	p.primary.write("insert into d.m (id, at) values (1, '2020-10-01')")
	p.settle()
	conn, end := p.follower.session()
	defer end()
	_, err := conn.ExecContext(t.Context(), "set lc_time_names = en_US")
	var name string
	if must(t, errors.Join(err, conn.QueryRowContext(t.Context(), "select name from d.m").Scan(&name))); name != "October" {
		t.Fatalf("the follower has %s", name)
	}
}
