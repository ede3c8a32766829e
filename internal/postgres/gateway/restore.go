package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"

	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/stray"
)

// likeShard matches a database's name that begins as the names of shards do.
var likeShard = regexp.MustCompile(`(?i)^s[0-9]{4,}(\.|$)`)

// restoreScreen keeps a restore from making databases in a session whose database's name also picks the shard.
// The comment on package stray has the reason.
type restoreScreen struct {
	session *session
	login   stray.Login
	// restoring says that a dump has begun in the session.
	restoring bool
}

// screen is a greeting's Screen.
func (r *restoreScreen) screen(request []byte) rejection {
	s := r.session
	if err := s.strays.Check(r.login, request); err != nil {
		return func(context.Context) []byte { return s.noteRefusal(refusal{notSupported, err.Error()}) }
	}
	said := stray.ReadDumpStatement(request)
	r.restoring = r.restoring || said.Begins
	// The same statements are a client's own business outside a restore. A script may have lost its beginning, though.
	database := cmp.Or(said.Creates, said.Drops)
	if database == "" || !r.restoring && !likeShard.MatchString(said.Creates) {
		return nil
	}
	return func(ctx context.Context) []byte {
		if said.GoesOn {
			s.announceStray(ctx, stray.Login{User: r.login.User, Database: database})
		}
		return s.noteRefusal(refusal{notSupported, fmt.Sprintf("a restore can't make or drop databases while the database's name also picks "+
			"the shard, since it would next take the database that is being restored, %.64q, for a shard: "+
			"connect to the database postgres with PGOPTIONS='-c %s=%s'", database, pgwire.ShardOption, s.to.shard)})
	}
}

// announceStray returns once the shard that a login would lead to expects it, or there is no such shard, or ctx has ended.
func (s *session) announceStray(ctx context.Context, login stray.Login) {
	to, err := parseDatabaseName(login.Database)
	if err != nil || to.standby {
		return
	}
	s.strays.Expect(login)
	herald := &session{gateway: s.gateway, socket: s.socket, greeting: s.greeting, to: to, announces: true}
	for ctx.Err() == nil {
		_, err := herald.connect(ctx)
		if err == nil {
			herald.link.close()
			return
		}
		if refused, ok := errors.AsType[refusal](err); ok && refused.code != pgwire.CannotConnectNow {
			return
		}
	}
}
