package pool

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"cellmend/internal/postgres/sessionstate"
	"cellmend/internal/postgres/wal"
)

// maxCode bounds the text that is read of a database's code. With more, every session there is pinned.
const maxCode = 64 << 20

// codeQuery lists what may run when a request has a name, in rows of a kind, that name and a text. The empty name is in every request.
// It takes no lock on a table. It lists names in full, since a new backend is slow to compile patterns (journal/bugs/pool-code-patterns.md).
//
//   - opaque may do anything. So may builtin, which is each volatile function of the server's that is not known to be safe.
//   - immutable is a function that the planner may run, and horizon has the oldest transaction whose work may be missing.
//   - source has SQL or PL/pgSQL, library the file of a function in C, and setting a function's SET clause.
//   - ambiguous is a name that types or collations in several schemas have. The server's own types count against a table's only in a declaration.
//   - type is the name of a lasting type, which a temporary one may hide.
//   - checker is a function in a domain's constraint, an index or a partition key.
//   - cascade has a table whose rows a foreign key changes when this one's do.
//   - uses has another name, which this one can reach: by a view, a policy, a constraint, a partition and so on.
//     A stored expression has a literal as the numbers of its bytes.
//   - fires has one that only a write can reach, by a trigger, a default or an identity column.
const codeQuery = `with unsafe as (
	select oid, proname, prosrc from pg_proc where oid < 16384 and provolatile = 'v' and not 'internal'::regtype = any (proargtypes)
		and proname not in ('nextval', 'setval', 'random', 'random_normal', 'array_sample', 'array_shuffle', 'clock_timestamp', 'timeofday',
			'gen_random_uuid', 'uuidv4', 'uuidv7', 'current_query', 'loread', 'lowrite', 'txid_status', 'pg_notify', 'pg_lock_status',
			'pg_blocking_pids', 'pg_prepared_xact', 'pg_cancel_backend', 'pg_terminate_backend', 'pg_sequence_last_value',
			'pg_export_snapshot', 'pg_logical_emit_message', 'pg_notification_queue_usage', 'pg_switch_wal', 'pg_reload_conf')
		and not proname::text ^@ any (array['lo_', 'pg_sleep', 'pg_advisory_xact_', 'pg_try_advisory_xact_', 'pg_stat_', 'pg_current_',
			'pg_last_', 'pg_is_', 'pg_xact_', 'pg_ls_', 'pg_read_', 'pg_control_', 'pg_partition_'])
		and not (proname::text ^@ 'pg_' and right(proname, 5) = '_size')
		and prorettype <> 'trigger'::regtype
), part (class, id, relation, tree) as (
	select tableoid, oid, ev_class, ev_action::text || ev_qual::text from pg_rewrite where oid >= 16384
	union all select tableoid, oid, tgrelid, tgqual::text from pg_trigger where not tgisinternal
	union all select tableoid, oid, polrelid, concat(polqual, polwithcheck) from pg_policy
	union all select tableoid, oid, adrelid, adbin::text from pg_attrdef
	union all select tableoid, oid, conrelid, conbin::text from pg_constraint where conbin is not null and oid >= 16384
	union all select 'pg_class'::regclass, indexrelid, indrelid, null from pg_index where indexprs is not null or indpred is not null
), owner (class, id, name, tree, edge) as (
	select class, id, coalesce(relname, ''), tree, case when class in ('pg_trigger'::regclass, 'pg_attrdef'::regclass) then 'fires' else 'uses' end
		from part left join pg_class c on c.oid = relation
	union all select tableoid, oid, proname, concat(prosqlbody, proargdefaults), 'uses' from pg_proc where oid >= 16384
	union all select tableoid, oid, '', typdefaultbin::text, 'uses' from pg_type where typdefaultbin is not null and oid >= 16384
)
select 'builtin', proname::text, '' from unsafe
union all select 'horizon', '', pg_snapshot_xmin(pg_current_snapshot())::xid::text
union all select 'immutable', proname, '' from pg_proc where oid >= 16384 and provolatile = 'i' and probin is null
union all select 'uses', '` + anyDDL + `', proname from pg_event_trigger join pg_proc p on p.oid = evtfoid
union all select 'uses', 'truncate', relname from pg_trigger join pg_class c on c.oid = tgrelid where tgtype & 32 <> 0
union all select 'checker', proname, '' from pg_constraint c join pg_depend d on classid = c.tableoid and objid = c.oid
	join pg_proc p on refclassid = p.tableoid and refobjid = p.oid where contypid >= 16384
union all select 'checker', proname, '' from pg_depend d join pg_proc p on refclassid = p.tableoid and refobjid = p.oid
	where classid = 'pg_class'::regclass and p.oid >= 16384 and provolatile = 'i'
union all select 'ambiguous', typname, '' from pg_type where oid >= 16384 and typarray <> 0 and not pg_is_other_temp_schema(typnamespace)
	group by typname having count(*) > 1
union all select 'ambiguous', case typtype when 'c' then '` + declared + `' else '' end || typname, '' from pg_type t
	where oid >= 16384 and not pg_is_other_temp_schema(typnamespace)
	and exists (select from pg_type where typname = t.typname and typnamespace = 'pg_catalog'::regnamespace)
union all select 'ambiguous', collname, '' from pg_collation c where oid >= 16384
	and exists (select from pg_collation where collname = c.collname and collnamespace <> c.collnamespace)
union all select distinct 'type', typname, '' from pg_type where typarray <> 0 and not pg_is_other_temp_schema(typnamespace) and typnamespace <> pg_my_temp_schema()
union all select 'uses', p.proname, b.proname from pg_proc p join pg_proc b using (prolang, prosrc)
	where p.oid >= 16384 and prolang = 12 and b.oid < 16384 and b.provolatile <> 'i'
union all select case when lanname in ('sql', 'plpgsql') then 'source' when lanname = 'c' then 'library' else 'opaque' end, proname,
		case when lanname = 'c' then probin else prosrc end
	from pg_proc p join pg_language l on l.oid = prolang where p.oid >= 16384 and (lanname <> 'c' or provolatile <> 'i')
		and (lanname <> 'internal' or prosrc in (select prosrc from unsafe))
union all select 'setting', proname, lower(split_part(given, '=', 1)) from pg_proc, unnest(proconfig) given where oid >= 16384
union all select 'opaque', relname, '' from pg_class where relkind = 'f'
union all select 'opaque', '', '' from pg_event_trigger where evtevent = 'login'
union all select distinct coalesce(edge, 'uses'), coalesce(name, ''), proname::text from pg_depend d join pg_proc p on p.oid = refobjid
		left join owner on class = classid and id = objid
	where refclassid = 'pg_proc'::regclass and objid >= 16384 and deptype = 'n' and classid <> 'pg_event_trigger'::regclass
union all select distinct edge, name, relname::text from pg_depend d join pg_class c on c.oid = refobjid join owner on class = classid and id = objid
	where refclassid = 'pg_class'::regclass and relname <> name
union all select 'fires', t.relname, s.relname::text from pg_depend join pg_class s on s.oid = objid join pg_class t on t.oid = refobjid
	where classid = 'pg_class'::regclass and refclassid = classid and deptype = 'i' and s.relkind = 'S'
union all select distinct edge, name, proname::text from owner, regexp_matches(tree, ':funcid ([0-9]{1,4}) ', 'g') called, pg_proc p
	where p.oid = called[1]::oid and provolatile <> 'i'
union all select edge, name, 'application_name' from owner where strpos(tree, ' 97 112 112 108 105 99 97 116 105 111 110 95 110 97 109 101 ') > 0
union all select 'uses', '', proname from pg_proc
	where oid < 16384 and provolatile <> 'i' and oid in (select oprcode from pg_operator where oid >= 16384 union all select castfunc from pg_cast where oid >= 16384
		union all select unnest(array[aggtransfn, aggfinalfn, aggmtransfn, aggmfinalfn]) from pg_aggregate where aggfnoid::oid >= 16384)
union all select kind, a.relname, b.relname from (
		select 'uses', inhparent, inhrelid from pg_inherits
		union select 'cascade', confrelid, conrelid from pg_constraint where contype = 'f' and (confdeltype not in ('a', 'r') or confupdtype not in ('a', 'r'))
	) edge (kind, one, other) join pg_class a on a.oid = one join pg_class b on b.oid = other`

// code is what a database's names stand for, as far as that may leave something in a backend. It does not change.
type code struct {
	// count is that of the Changes which it shows. With pending it may lack some, and serves only the transaction that read it.
	count   uint64
	pending bool
	// shown counts those that it surely has. All transactions before horizon had ended when it was read in full.
	shown             uint64
	horizon, database uint32
	names             map[string]effect
	// lasting is the count when it was read in full. The changes since then have left all types and functions as they were.
	lasting uint64
	// active has the names that may have an effect even in a request which writes nothing.
	active map[string]bool
	// users has, for each name, those that can reach it.
	users map[string][]string
	// relations has the names that a request may have for those, by OID, and functions has theirs by wal.FunctionKey.
	relations, functions map[uint32]string
	// everywhere is the effect of any request, and worst that of all the database's own names together.
	everywhere, worst effect
}

// effectOf judges a client's request. The code may be nil, and then only the request's own commands count.
func (c *code) effectOf(text string) (e effect) {
	if c == nil {
		c = &code{}
	}
	var reached effect
	var reset, active bool
	own := scan(text, false, func(name string) {
		t, _ := builtinTraits(name)
		named := c.names[name]
		if t.has(pins) {
			e.pin(name)
		}
		if e.traits |= t; reset && (t | named.traits).has(readsName) {
			e.traits |= readsResetName
		}
		reached.add(named)
		reset, active = reset || name == nameReset, active || c.active[name]
	})
	e.add(c.everywhere)
	// A plain read fires no trigger, and takes no default. To count those would cost most tables' readers a reset or a pin.
	if active || (e.traits | own.traits).has(draws|runsCode|changes|spoils|pins|namesStatements) {
		e.add(reached)
	}
	e.add(own)
	e.bound = own.bound
	return e
}

// codeReader gathers the rows of a query from Changes.beginReading.
type codeReader struct {
	code
	// catalogs is to be told of those that have moved.
	catalogs *wal.Catalogs
	moved    map[uint32]uint32
	// ends has the positions of the last changes, the newest first.
	ends []wal.LSN
	// listed has the names in the rows of the kinds that are judged together at the end.
	listed map[string][]string
	size   int
	// before has, for each commit's transaction, the count of the changes before it.
	before map[string]uint64
	// known is set if the query asks only whether that code still holds. outdated then says that it does not.
	known    *code
	outdated bool
	// readers is users, without the routes that only a write can take.
	readers map[string][]string
}

func newCodeReader(count uint64) *codeReader {
	return &codeReader{
		moved: map[uint32]uint32{}, before: map[string]uint64{}, listed: map[string][]string{}, readers: map[string][]string{},
		code: code{
			count: count, shown: count, names: map[string]effect{}, users: map[string][]string{},
			relations: map[uint32]string{}, functions: map[uint32]string{}, active: map[string]bool{},
		},
	}
}

// codeName is the name that a code has for one of the database's own.
func codeName(name string) string {
	if name = strings.ToLower(name); name == "set_config" {
		return ownSetConfig
	}
	return name
}

// inAnyRequest is also true outside ASCII, where a name's bytes depend on the client's encoding.
func inAnyRequest(name string) bool {
	return name == "" || strings.ContainsFunc(name, func(c rune) bool { return c >= utf8.RuneSelf })
}

// number gives 0 for a text that is none.
func number(text string) uint64 {
	n, _ := strconv.ParseUint(text, 10, 64)
	return n
}

func (r *codeReader) row(kind, name, text string) {
	if r.size += len(name) + len(text); r.size > maxCode {
		r.raise("", pinning("a database with too much code to read"))
		return
	}
	if kind != "builtin" {
		name = codeName(name)
	}
	uses := func(other string) {
		if users := r.users[other]; len(users) == 0 || users[len(users)-1] != name {
			r.users[other] = append(users, name)
		}
		if readers := r.readers[other]; kind != "fires" && kind != "cascade" && (len(readers) == 0 || readers[len(readers)-1] != name) {
			r.readers[other] = append(readers, name)
		}
	}
	if kind == "source" || kind == "library" {
		r.worst.add(r.raise(name, effect{traits: runsCode}))
	}
	switch kind {
	case "pending":
		if count, found := r.before[name]; found {
			r.count, r.shown = min(r.count, count), min(r.shown, count)
		} else {
			r.pending = true
			if replayed := slices.IndexFunc(r.ends, func(end wal.LSN) bool { return uint64(end) <= number(text) }); replayed >= 0 {
				r.shown -= uint64(replayed)
			} else if r.shown -= uint64(len(r.ends)); len(r.ends) == recentChanges {
				r.shown = 0
			}
		}
	case "database":
		r.database = uint32(number(text))
	case "function":
		r.functions[wal.FunctionKey(uint32(number(text)))] = name
	case "relation":
		r.relations[uint32(number(text))] = name
	case "moved":
		r.moved[uint32(number(text))] = uint32(number(name))
	case "lasting":
		r.outdated = true
	case "touched": // it may have lost what made it costly
		r.outdated = r.outdated || r.known.names[name].has(pins|changes)
	case "horizon":
		r.horizon = uint32(number(text)) // with 0, every change has the code read in full
	case "immutable", "checker", "ambiguous", "type":
		r.listed[kind] = append(r.listed[kind], name)
	case "source":
		e := scan(text, true, uses)
		if e.has(pins) {
			e.why += ", in the function " + name
		}
		r.listed[kind] = append(r.listed[kind], name)
		if r.worst.add(r.raise(name, e)); e.has(catchesNoDraw) {
			scan(text, true, r.keepDraws)
		}
	case "uses", "fires", "cascade":
		if uses(strings.ToLower(text)); text == "pg_settings" { // to update a view of it sets something
			r.worst.add(r.raise(name, effect{traits: changes | resets | rezones}))
		}
	case "setting":
		var s scanner
		s.setting(text, true)
		s.traits &^= rezones
		r.worst.add(r.raise(name, s.effect))
	case "library":
		if !sessionstate.Forgetful(text) {
			r.worst.add(r.raise(name, pinning("the function "+name+" of an unknown library")))
		}
	case "builtin":
		if _, known := builtinTraits(name); !known {
			r.raise(name, pinning(name))
		}
	default:
		r.worst.add(r.raise(name, pinning(name+", whose code the pool can't read")))
	}
}

// keepDraws takes each name in a function that may catch the error of currval or lastval, and so go on as if a lost draw had never been.
// It pins those who may make a draw that the function asks for.
func (r *codeReader) keepDraws(name string) {
	sequence, asks := strings.CutPrefix(name, askFor)
	if !asks {
		return
	}
	drawing := []string{sequence, drawFrom + sequence, drawFrom}
	if inAnyRequest(sequence) {
		drawing = []string{"nextval", "setval", "insert", "merge", "copy"}
	}
	for _, name := range drawing {
		r.worst.add(r.raise(name, pinning("a draw whose currval or lastval a function asks for")))
	}
}

func (r *codeReader) raise(name string, by effect) effect {
	if e := r.names[name]; e.add(by) {
		r.names[name] = e
	}
	return by
}

// finish gives each name the effects of all that it can reach. It returns nil if the code must be read in full.
func (r *codeReader) finish() *code {
	if r.outdated {
		return nil
	} else if r.known != nil {
		same := *r.known
		same.count, same.shown, same.pending = r.count, r.shown, r.pending
		return &same
	}
	if r.database != 0 {
		r.catalogs.Locate(r.database, r.moved)
	}
	for name := range r.users {
		if t, known := builtinTraits(name); t.has(pins) {
			r.raise(name, pinning(name))
		} else if known {
			r.raise(name, effect{traits: t})
		}
	}
	r.markHideable()
	for work := slices.Collect(maps.Keys(r.names)); len(work) > 0; work = work[1:] {
		if name := work[0]; !r.active[name] {
			r.active[name], work = true, append(work, r.readers[name]...)
		}
	}
	r.spread(slices.Collect(maps.Keys(r.names)))
	r.markSpoilers()
	r.lasting = r.count
	for name, e := range r.names {
		if inAnyRequest(name) {
			r.everywhere.add(e)
		}
	}
	r.everywhere.traits &^= showsOthers | catchesNoDraw | readsName | temporary | takesTypeName // these would refuse requests that have nothing to do with them
	r.worst.add(r.everywhere)
	return new(r.code)
}

// markSpoilers finds the code that may leave something of its session's in one of the two caches that no reset clears.
func (r *codeReader) markSpoilers() {
	mark := func(names []string, with traits, applies func(name string) bool) {
		names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !applies(name) })
		for _, name := range names {
			r.worst.add(r.raise(name, effect{traits: with}))
		}
		r.spread(names)
	}
	// A domain's constraint is planned once in each backend, and so are the expressions of an index or a partition key.
	mark(r.listed["immutable"], folds, func(name string) bool { return r.names[name].has(consults) })
	mark(r.listed["checker"], spoils, func(name string) bool { return r.names[name].has(folds) })
	// PL/pgSQL looks up each variable's type and collation once, under whatever search path and role it then runs with.
	doubtful := map[string]bool{}
	for _, name := range r.listed["ambiguous"] {
		for _, user := range r.users[name] {
			doubtful[user] = true
		}
	}
	mark(r.listed["source"], spoils, func(name string) bool { return doubtful[name] })
}

// spread gives the effects of some names to all that can reach them.
func (r *codeReader) spread(work []string) {
	for len(work) > 0 {
		name := work[len(work)-1]
		work = work[:len(work)-1]
		for _, user := range r.users[name] {
			if e := r.names[user]; e.add(r.names[name]) {
				r.names[user], work = e, append(work, user)
				r.worst.add(e)
			}
		}
	}
}
