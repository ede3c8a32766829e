package text

import (
	"cmp"
	"fmt"
	"time"

	"cellmend/api"
)

// Tokens lists the tokens with which machines may join.
func Tokens(tokens *api.Tokens) string {
	if len(tokens.GetTokens()) == 0 {
		return "There is no token. `cellmend token create` makes one.\n"
	}
	var rows [][]string
	for _, t := range tokens.GetTokens() {
		expires := time.UnixMilli(t.GetExpiresUnixMs()).UTC().Format(time.RFC3339)
		rows = append(rows, []string{t.GetId(), cmp.Or(t.GetCell(), "any"), expires, fmt.Sprintf("%d/%d", len(t.GetHosts()), t.GetUses()), some(t.GetHosts())})
	}
	p := new(page)
	p.table("ID CELL EXPIRES USED HOSTS", rows)
	return p.String()
}

// oldConfigurations has one line for each cause.
func (p *page) oldConfigurations(o *api.Overview) {
	var causes []string
	names := map[string][]string{}
	for _, part := range o.GetOldConfigurations() {
		if names[part.GetWhy()] == nil {
			causes = append(causes, part.GetWhy())
		}
		names[part.GetWhy()] = append(names[part.GetWhy()], part.GetName())
	}
	for _, why := range causes {
		p.line("OLD CONFIGURATION at %s: %s.", list(names[why]), why)
	}
}
