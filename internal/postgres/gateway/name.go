package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/postgres/front"
)

// The SQLSTATEs of a gateway's own refusals, besides those of package front.
const (
	noSuchDatabase = "3D000"
	notSupported   = "0A000"
)

// refusal is an error that a client is told, in the server's manner.
type refusal struct{ code, reason string }

func (r refusal) Error() string { return r.reason }

func (r refusal) encode() []byte {
	fatal := pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: r.code, Message: r.reason}
	message, _ := fatal.Encode(nil) // it is short
	return message
}

const (
	// No shard's name has an underscore or a dot.
	standbySuffix   = front.StandbySuffix
	defaultDatabase = "postgres"
	// maxQuoted is more than any database's name can have.
	maxQuoted = 128
)

// destination is where a client wants to go.
type destination struct {
	shard, database string
	standby         bool
	// report, which goes with standby, names the replicas for reports that it wants in place of a member.
	report string
	// asked is the name that the client gave for its database, if that also named the shard.
	asked string
}

// findDestination takes the shard from the startup option or the TLS server name, and otherwise from the database's name.
// The domains are those under which a host's name is a shard's.
func findDestination(parameters map[string]string, serverName string, domains []string) (destination, error) {
	database := cmp.Or(parameters["database"], parameters["user"])
	option, optioned := front.NamedShard(parameters)
	label, domain, _ := strings.Cut(strings.ToLower(serverName), ".")
	hosted := slices.Contains(domains, domain)
	// A host's name should have no underscore, and no shard's has a hyphen.
	label = strings.Replace(label, "-", "_", 1)
	switch {
	case optioned && hosted && !strings.EqualFold(option, label):
		reason := fmt.Sprintf("%s names %.64q, and the host's name %.64q: give only one", front.ShardOption, option, label)
		return destination{}, refusal{noSuchDatabase, reason}
	case optioned:
		return parsePlace(option, database)
	case hosted:
		return parsePlace(label, database)
	}
	return parseDatabaseName(database)
}

// parseDatabaseName reads SHARD[_standby|_REPORT][.DATABASE].
func parseDatabaseName(name string) (destination, error) {
	place, database, _ := strings.Cut(name, ".")
	to, err := parsePlace(place, cmp.Or(database, defaultDatabase))
	to.asked = name[:min(len(name), maxQuoted)]
	return to, err
}

// parsePlace reads SHARD[_standby|_REPORT].
func parsePlace(place, database string) (destination, error) {
	name := strings.ToLower(place)
	if config.CheckReplicaName(name) != nil {
		return destination{}, noShard(place)
	}
	shard, report, standby := api.CutReport(name)
	if name == shard+standbySuffix {
		report = ""
	}
	return destination{shard: shard, database: database, standby: standby, report: report}, nil
}

func noShard(name string) error {
	return refusal{noSuchDatabase, fmt.Sprintf("there is no shard %.64q: name the database as SHARD.DATABASE, or the shard with the option "+
		"-c %s=SHARD, and write SHARD%s for a standby", name, front.ShardOption, standbySuffix)}
}
