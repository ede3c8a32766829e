package server

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The binlog names the zone of a statement's session, but SYSTEM there means another zone on each host. So a shard has a zone of its
// own, which holds unless the operator declares one. It is an attribute of the guard's account, since that goes with every copy of the
// data. Data that has none keeps its hosts' zone, in which its clients have been writing times.
const (
	// ZoneVariable is HostZone unless a server is given another. A new shard has UTC.
	ZoneVariable = "time_zone"
	HostZone     = "SYSTEM"
	UTC          = "+00:00"

	guardAccount = GuardUser + "@localhost"

	// giveZone is run on the data with which a new shard begins.
	giveZone = "alter user " + guardAccount + ` attribute '{"time_zone": "` + UTC + `"}'`
	// guardAttributes is an expression for those, in JSON.
	guardAttributes = "(select user_attributes -> '$.metadata' from mysql.user where user = '" + GuardUser + "' and host = 'localhost')"
	// shardZone is an expression for the zone that holds while none is declared.
	shardZone = "coalesce(json_unquote(json_extract(" + guardAttributes + ", '$.time_zone')), 'SYSTEM')"
	// takeZone is run at each start, before the server takes a connection.
	takeZone = "set global time_zone = if(@@global.time_zone = 'SYSTEM', " + shardZone + ", @@global.time_zone)"
)

// shift is an instant from which a zone's clocks have some offset. Both are in seconds.
type shift struct{ at, offset int64 }

// ZoneRules are a zone's shifts from 1970 to 2100. The first is at 0.
type ZoneRules []shift

// Equal reports whether two zones show the same times.
func (r ZoneRules) Equal(other ZoneRules) bool { return slices.Equal(r, other) }

// ZoneRules returns nil if the server does not know the zone. It asks the server, which alone knows what HostZone has meant to it.
func (s *Session) ZoneRules(ctx context.Context, zone string) (rules ZoneRules, err error) {
	offset := func(at string) string {
		const epoch = "timestamp '1970-01-01 00:00:00'"
		return fmt.Sprintf("timestampdiff(second, %[1]s, convert_tz(%[1]s + interval %[2]s second, '+00:00', ?)) - %[2]s", epoch, at)
	}
	// Each day that ends with another offset is halved until one second is left.
	const middle = "((early + late) div 2)"
	same := offset(middle) + " = " + offset("early")
	query := `with recursive days (at) as (select cast(86400 as signed) union all select at + 86400 from days where at < 130 * 365.25 * 86400),
		halves (early, late) as (select at, at + 86400 from days where ` + offset("at") + " <> " + offset("(at + 86400)") + `
			union all select if(` + same + ", " + middle + ", early), if(" + same + ", late, " + middle + `) from halves where late - early > 1)
		select /*+ set_var(cte_max_recursion_depth = 100000) */ 0, ` + offset("86400") + `
		union all select late, ` + offset("late") + " from halves where late - early = 1 order by 1"
	_, rows, err := Table(ctx, s.db, query, slices.Repeat([]any{zone}, strings.Count(query, "?"))...)
	for _, row := range rows {
		at, _ := strconv.ParseInt(row[0], 10, 64) // It is a number.
		offset, unknown := strconv.ParseInt(row[1], 10, 64)
		if unknown != nil {
			return nil, err
		}
		rules = append(rules, shift{at, offset})
	}
	return rules, err
}

// NameZone returns a zone that has some rules on every host, and adds it to the zone tables if it must. It prefers the usual name.
func (s *Session) NameZone(ctx context.Context, rules ZoneRules, usual string) (string, error) {
	if offset := rules[0].offset; len(rules) == 1 && offset%60 == 0 {
		return time.Unix(0, 0).In(time.FixedZone("", int(offset))).Format("-07:00"), nil
	}
	names := []string{fmt.Sprintf("Adopted/%08x", crc32.ChecksumIEEE(fmt.Append(nil, rules)))}
	if rules.fit(usual) {
		names = slices.Insert(names, 0, usual)
	}
	for _, name := range names {
		known, err := s.ZoneRules(ctx, name)
		if err == nil && known == nil {
			if err = s.addZone(ctx, name, rules); err == nil {
				known, err = s.ZoneRules(ctx, name)
			}
		}
		if err != nil || known.Equal(rules) {
			return name, err
		}
	}
	return "", fmt.Errorf("the server's zone tables do not take this machine's time zone: give --set %s=OFFSET", ZoneVariable)
}

// fit reports whether a name is that of a zone with these shifts.
func (r ZoneRules) fit(name string) bool {
	place, err := time.LoadLocation(name)
	return err == nil && strings.Contains(name, "/") && !slices.ContainsFunc(r, func(s shift) bool {
		_, offset := time.Unix(s.at, 0).In(place).Zone()
		return int64(offset) != s.offset
	})
}

func (s *Session) addZone(ctx context.Context, name string, rules ZoneRules) error {
	if err := s.Exec(ctx, "set global read_only = 0"); err != nil {
		return err
	}
	added, err := s.db.ExecContext(ctx, "insert into mysql.time_zone (use_leap_seconds) values ('N')")
	if err != nil {
		return err
	}
	id, _ := added.LastInsertId() // The driver always has one.
	var offsets []int64
	var types, shifts []string
	for _, one := range rules {
		if !slices.Contains(offsets, one.offset) {
			types, offsets = append(types, fmt.Sprintf("(%d, %d, %d, 0, '')", id, len(offsets), one.offset)), append(offsets, one.offset)
		}
		shifts = append(shifts, fmt.Sprintf("(%d, %d, %d)", id, one.at, slices.Index(offsets, one.offset)))
	}
	err = s.Exec(ctx, "insert into mysql.time_zone_transition_type values "+strings.Join(types, ", "),
		"insert into mysql.time_zone_transition values "+strings.Join(shifts, ", "))
	if err == nil {
		_, err = s.db.ExecContext(ctx, "insert into mysql.time_zone_name values (?, ?)", name, id)
	}
	return err
}
