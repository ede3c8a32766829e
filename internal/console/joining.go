package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
	"cellmend/internal/version"
)

// Desk keeps the roster and the tokens. Known and Reports never wait. The others may, so they are called Outside.
type Desk interface {
	Known() (*config.Config, *api.Roster)
	Reports() []*api.PartReport
	Grant(*api.Signed) (*api.TokenLine, error)
	Tokens() (*api.Tokens, error)
	RevokeToken(id string) error
	Publish(*api.Signed) error
	Retire(host string, retirement *api.Signed) error
}

// latest returns the configuration with the hosts and gateways that there are now. Its cells and agents are those of c.Config.
func (c *Console) latest() *config.Config {
	if c.Desk == nil {
		return c.Config
	}
	known, _ := c.Desk.Known()
	cfg := *c.Config
	cfg.Cells, cfg.Gateways = slices.Clone(cfg.Cells), known.Gateways
	for i := range cfg.Cells {
		if cell, err := known.Cell(cfg.Cells[i].Name); err == nil {
			cfg.Cells[i].Hosts = cell.Hosts
		}
	}
	return &cfg
}

// joiningAPI serves the commands token, publish and retire.
type joiningAPI struct{ *Console }

func (c joiningAPI) register(mux *transport.Mux) {
	if c.Desk == nil {
		return
	}
	transport.Handle(mux, c.grant, transport.RoleOperator)
	transport.Handle(mux, c.revokeToken, transport.RoleOperator)
	transport.Handle(mux, c.publish, transport.RoleOperator)
	transport.Handle(mux, c.retire, transport.RoleOperator)
	transport.Handle(mux, anyone(func(*api.TokensRequest) (tokens *api.Tokens, err error) {
		c.Sched.Outside(func() { tokens, err = c.Desk.Tokens() })
		return tokens, err
	}), transport.RoleViewer, transport.RoleOperator)
}

func (c joiningAPI) grant(from transport.Peer, request *api.GrantRequest) (*api.TokenLine, error) {
	entry := &api.Repair{Fault: "token-create"}
	return carryOut(c.Console, from, order{request.GetAsker(), entry}, func(string) (line *api.TokenLine, _ *api.Repair, err error) {
		if err := c.CheckJoin("", ""); err != nil {
			return nil, nil, err
		}
		if c.Sched.Outside(func() { line, err = c.Desk.Grant(request.GetGrant()) }); err == nil {
			entry.Detail = fmt.Sprintf("%s, with %d uses, until %s", line.GetId(), line.GetUses(), time.UnixMilli(line.GetExpiresUnixMs()).UTC().Format(time.RFC3339))
		}
		return line, nil, err
	})
}

func (c joiningAPI) revokeToken(from transport.Peer, request *api.RevokeTokenRequest) (*api.Empty, error) {
	o := order{request.GetAsker(), &api.Repair{Fault: "token-revoke", Detail: request.GetId()}}
	return carryOut(c.Console, from, o, func(string) (_ *api.Empty, _ *api.Repair, err error) {
		c.Sched.Outside(func() { err = c.Desk.RevokeToken(request.GetId()) })
		return new(api.Empty), nil, err
	})
}

func (c joiningAPI) publish(from transport.Peer, request *api.PublishRequest) (*api.Empty, error) {
	return carryOut(c.Console, from, order{request.GetAsker(), &api.Repair{Fault: "publish"}}, func(string) (_ *api.Empty, _ *api.Repair, err error) {
		c.Sched.Outside(func() { err = c.Desk.Publish(request.GetPublication()) })
		return new(api.Empty), nil, err
	})
}

// retire ends a host's key. Unless it is to be at once, the host is of this cell, and no shard may still need it.
func (c joiningAPI) retire(from transport.Peer, request *api.RetireHostRequest) (*api.Empty, error) {
	name := request.GetHost()
	return carryOut(c.Console, from, order{request.GetAsker(), &api.Repair{Fault: "retire", Detail: name}}, func(string) (*api.Empty, *api.Repair, error) {
		cfg, _ := c.Desk.Known()
		if _, _, unlisted := cfg.Host(name); config.CheckName(name) != nil || unlisted != nil && slices.Contains(cfg.Parts(), name) {
			return nil, nil, c.unknown("host", name)
		}
		if !request.GetAtOnce() {
			if err := cmp.Or(c.checkReady(), removalAPI(c).checkNoShardNeeds(name), c.checkNoMember(name)); err != nil {
				return nil, nil, err
			}
		}
		var err error
		c.Sched.Outside(func() { err = c.Desk.Retire(name, request.GetRetirement()) })
		return new(api.Empty), nil, err
	})
}

// checkNoMember goes by the records, since a cell's store that was emptied lacks the replicas of a host that is down.
func (c joiningAPI) checkNoMember(host string) error {
	for _, name := range c.Directory.Shards() {
		record := c.Directory.Record(name)
		if !shard.Removed(record) && slices.ContainsFunc(record.GetCohort(), func(m *api.Member) bool { return m.GetHost() == host }) {
			return api.Refuse(api.Code_CODE_BUSY, "%s has a member of %s, which has yet to be replaced: see `cellmend explain %[2]s`", host, name)
		}
	}
	return nil
}

// RecordJoin adds a join to the history.
func (c *Console) RecordJoin(by, detail string) {
	c.audit(&api.Repair{Fault: "join", Detail: detail}, by, c.Sched.Wall(), 0, nil)
}

// CheckJoin refuses a host's join while another runs at its address, or while a part of an older release would refuse its certificate.
func (c *Console) CheckJoin(name, addr string) error {
	v, err := c.look("")
	if err != nil {
		return err
	}
	if health := c.Cell.Health(); name != "" && !health.GetUp() {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "the store of cell %s is down, so the history would lack this join (%s)", c.Self.GetCell(), health.GetProblem())
	}
	heard := v.partReports()
	old := ""
	for _, agent := range v.agents {
		if !agent.fresh() {
			continue
		}
		if old = cmp.Or(old, agent.said.GetRefusesJoins()); len(agent.said.GetParts()) == 0 {
			old = agent.agent
		}
		for _, host := range agent.said.GetHosts() {
			if agent.current() && strings.EqualFold(host.GetAddr(), addr) && host.GetName() != name {
				return api.Refuse(api.Code_CODE_UNAVAILABLE, "%s is running at %s: stop it, or give another --address", host.GetName(), addr)
			}
		}
	}
	for _, gateway := range c.GatewayLines() {
		if _, unlisted := c.latest().Gateway(gateway.GetName()); unlisted == nil && gateway.GetReach() == api.Reach_REACH_UP && heard[gateway.GetName()] == nil {
			old = gateway.GetName()
		}
	}
	if old != "" {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "%s runs a release that would refuse a joined host: finish the upgrade, with `cellmend roll`, and try again", old)
	}
	return nil
}

// refusesJoins names a host or replica that this agent sees, and that knows nothing of joined hosts.
func refusesJoins(hosts []*api.Host, replicas []*api.Sighting) string {
	for _, host := range hosts {
		if host.GetLevel() < version.Joining {
			return host.GetName()
		}
	}
	for _, s := range replicas {
		if answers(s) && s.GetStatus().GetLevel() < version.Joining {
			return s.GetMember().GetId()
		}
	}
	return ""
}

// partReports returns each part's latest report.
func (v *view) partReports() map[string]*api.PartReport {
	latest := map[string]*api.PartReport{}
	for _, agent := range v.agents {
		for _, report := range agent.said.GetParts() {
			if known := latest[report.GetName()]; agent.fresh() && (known == nil || report.GetAgeMs() < known.GetAgeMs()) {
				latest[report.GetName()] = report
			}
		}
	}
	return latest
}

// oldConfigurations compares each part with the agent that has learned most, and of those, with one whose configuration is the commonest.
func (v *view) oldConfigurations(cfg *config.Config) (lines []*api.OldConfiguration) {
	reports := v.partReports()
	users := map[string]int{}
	for _, r := range reports {
		users[r.GetDigest()]++
	}
	var newest *api.PartReport
	for _, agent := range cfg.Agents() {
		r := reports[agent.GetName()]
		if r != nil && (newest == nil || cmp.Or(cmp.Compare(r.GetLearned(), newest.GetLearned()), cmp.Compare(users[r.GetDigest()], users[newest.GetDigest()])) > 0) {
			newest = r
		}
	}
	for _, name := range cfg.Parts() {
		var (
			why      string
			underWay bool
		)
		switch r := reports[name]; {
		case r == nil && newest.GetLearned() == 0:
		case r == nil:
			why = "it has not been heard from, so it is down, cut off or of an older release"
		case r.GetProblem() != "":
			why, underWay = r.GetProblem(), r.GetUnderWay()
		case r.GetLearned() < newest.GetLearned():
			why, underWay = "it has yet to learn the latest change", true
		case r.GetDigest() != newest.GetDigest():
			why = fmt.Sprintf("its cellmend.yaml differs from that of %s, so run `cellmend publish` on the right one", newest.GetName())
		case r.GetRevoked() < newest.GetRevoked():
			why = fmt.Sprintf("it knows of fewer revoked certificates than %s, so run `cellmend publish` where ca.crl is", newest.GetName())
		}
		if why != "" {
			lines = append(lines, &api.OldConfiguration{Name: name, Why: why, UnderWay: underWay})
		}
	}
	return lines
}
