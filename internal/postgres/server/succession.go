package server

import "sync/atomic"

// A shard that has lost every disk has a new Secret, since no backup holds the old one. Its restored data knows only the old one until
// a primary has changed the guard's role. So each server of such a shard starts by asking no password of that role, and asks for one as
// soon as its data has the new one. Only the server's own user reaches its socket, and the port refuses the role to every client.

const (
	guardRule        = "local all,replication " + GuardRole + " scram-sha-256\n"
	trustedGuardRule = "local all,replication " + GuardRole + " trust\n"
)

// succession says whether the Secret has taken the place of a lost one, and whether the server is to ask no password for that reason.
type succession struct{ inherited, trusting atomic.Bool }

// DemandSecret is to be called once the server's data has the guard's password.
func (p *Process) DemandSecret() error {
	trusting := &p.home.succession.trusting
	if !trusting.Swap(false) {
		return nil
	}
	_, _, err := p.home.ShareRules(p.data)
	if err == nil {
		err = p.Reload()
	}
	trusting.Store(err != nil)
	return err
}
