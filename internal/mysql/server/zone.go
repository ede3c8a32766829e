package server

// The binlog names the zone of a statement's session, but SYSTEM there means another zone on each host. So a shard has a zone of its
// own, which holds unless the operator declares one. It is an attribute of the guard's account, since that goes with every copy of the
// data. Data that has none keeps its hosts' zone, in which its clients have been writing times.
const (
	zoneVariable = "time_zone"
	guardAccount = GuardUser + "@localhost"

	// giveZone is run on the data with which a shard begins.
	giveZone = "alter user " + guardAccount + ` attribute '{"time_zone": "+00:00"}'`
	// shardZone is an expression for the zone that holds while none is declared.
	shardZone = "coalesce((select user_attributes ->> '$.metadata.time_zone' from mysql.user " +
		"where user = '" + GuardUser + "' and host = 'localhost'), 'SYSTEM')"
	// takeZone is run at each start, before the server takes a connection.
	takeZone = "set global time_zone = if(@@global.time_zone = 'SYSTEM', " + shardZone + ", @@global.time_zone)"
)
