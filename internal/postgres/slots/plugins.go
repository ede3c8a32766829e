package slots

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/server"
)

// The minor releases of August 2026 load only the output plugins that output_plugin_libraries lists. A slot whose
// plugin is left out keeps its changes, but gives none, and each replica's server has a list of its own.

const (
	// pluginsQuery gives that list. It gives no row on an earlier release, or if some role or database has another list.
	pluginsQuery = server.Briefly + `select setting from current_setting('output_plugin_libraries', true) setting where setting is not null
		and not exists (select from pg_db_role_setting, unnest(setconfig) s where s ~* '^output_plugin_libraries=')`

	howToAllow = "list it in output_plugin_libraries under the group's postgres.settings in the fleet file, beside pgoutput and test_decoding"
)

// blockedPlugins names each of the shard's slots whose plugin this replica's server would not load, with that plugin.
func (k *Keeper) blockedPlugins(ctx context.Context, set *Set) (blocked []string) {
	if set == nil {
		return nil
	}
	row, err := k.session.Row(ctx, pluginsQuery)
	if err != nil || row == nil {
		return nil // the probe judges a server that does not answer
	}
	allowed := strings.Split(row[0], ",")
	for _, slot := range set.slots() {
		plugin := slot.State.Plugin()
		if !slices.ContainsFunc(allowed, func(listed string) bool { return strings.Trim(listed, " \t\"") == plugin }) {
			blocked = append(blocked, slot.State.Name()+" ("+strings.ToValidUTF8(plugin, "?")+")")
		}
	}
	return blocked
}

// ExplainPlugin adds to a server's refusal of an output plugin where a shard's list is kept, and reports whether the error was that.
func ExplainPlugin(said *pgproto3.ErrorResponse) bool {
	const noPrivilege = "42501"
	if said.Code != noPrivilege || said.Routine != "StartupDecodingContext" {
		return false
	}
	said.Hint = "If every role with REPLICATION may use this plugin, " + howToAllow + ", and run cellmend apply. That takes no restart."
	return true
}
