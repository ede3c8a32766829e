package compare

import (
	"context"
	"database/sql"
	"encoding/base64"
	"encoding/json"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
)

// Claim says how a table stands at the claim's own place in the log.
type Claim struct {
	Table binlog.Table `json:"table"`
	// Definition is a digest of the table's, as a server of that Version words it.
	Definition string `json:"definition"`
	Version    string `json:"version"`
	// Range is a condition in SQL, and Rows sums up those that meet it. Both are empty in a claim about the definition alone.
	Range string `json:"range,omitempty"`
	Rows  string `json:"rows,omitempty"`
	// Done is the index up to which no statement is owed a further claim.
	Done uint64 `json:"done"`
	// Histograms has all of the primary's, or is nil if the claim does not list them.
	Histograms []Histogram `json:"histograms,omitzero"`
}

// A claim travels as a comment, in a transaction that changes nothing. The number is the version of its format.
const claimBegins, claimEnds = "/* cellmend claim 1 ", " */ "

func (c Claim) write(ctx context.Context, tx *sql.Tx) error {
	encoded, err := json.Marshal(c)
	if err != nil {
		return err
	}
	do, undo := server.IdleWrite()
	if _, err = tx.ExecContext(ctx, claimBegins+base64.StdEncoding.EncodeToString(encoded)+claimEnds+do); err == nil {
		_, err = tx.ExecContext(ctx, undo)
	}
	return err
}

// ClaimIn returns the one that a transaction carries, if any.
func ClaimIn(contents binlog.Contents) (claim Claim, found bool) {
	text, found := contents.OriginAfter(claimBegins)
	if !found {
		return claim, false
	}
	// Any client can write such a comment, but none can write to this table.
	var own bool
	for change := range contents.Changes() {
		own = change.Table == server.IdleTable()
	}
	text, _, _ = strings.Cut(text, claimEnds)
	encoded, err := base64.StdEncoding.DecodeString(text)
	found = own && err == nil && json.Unmarshal(encoded, &claim) == nil
	return claim, found
}

// connect returns one connection, whose answers depend on no setting that an operator can declare.
func connect(session *server.Session) (*sql.DB, error) {
	return session.Occasional(map[string]string{
		"sql_log_bin": "1", "binlog_rows_query_log_events": "1", "completion_type": "NO_CHAIN", "transaction_read_only": "0",
		"transaction_isolation": "'REPEATABLE-READ'", "lock_wait_timeout": "1", "innodb_lock_wait_timeout": "1",
		"time_zone": "'+00:00'", "show_gipk_in_create_table_and_information_schema": "1", "sql_quote_show_create": "1",
	})
}
