package etcd

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"cellmend/internal/sched"
)

// ImpatientKey in a request's metadata asks a member to fail the request as soon as the
// leader changes. etcd would let one that went to the old leader wait for its deadline.
const ImpatientKey = "cellmend-impatient"

func impatient(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, ImpatientKey, "true")
}

// leaderless reports whether a member refused a request, unrun, for want of a leader.
func leaderless(err error) bool {
	return errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) || status.Convert(err).Message() == "raft proposal dropped"
}

// leaderChanged reports whether an election left a request's outcome unknown.
func leaderChanged(err error) bool { return errors.Is(rpctypes.Error(err), rpctypes.ErrLeaderChanged) }

// broken reports whether a request ended with its connection.
func broken(err error) bool {
	var fromEtcd rpctypes.EtcdError
	return status.Code(err) == codes.Unavailable && !errors.As(rpctypes.Error(err), &fromEtcd)
}

// throughElection sends a request again while its member has no leader, for as long as an election may take.
func (c *Client) throughElection(ctx context.Context, send func() error) error {
	var first time.Time
	for {
		err := send()
		if !leaderless(err) {
			return err
		}
		if first.IsZero() {
			first = time.Now()
		}
		if time.Since(first) > c.options.Timing.Store().Election() || !sched.Rest(ctx, c.options.Timing.Store().LeaderBeat()/2) {
			return err
		}
	}
}

// try runs a request that changes nothing, on a new connection.
func (c *Client) try(cc *grpc.ClientConn, empty func(context.Context, *grpc.ClientConn) error) error {
	ctx, cancel := context.WithTimeout(impatient(needLeader(c.ctx)), c.options.Timing.FirstAnswer()+c.options.Timing.Store().Request())
	defer cancel()
	for {
		if err := c.throughElection(ctx, func() error { return empty(ctx, cc) }); !leaderChanged(err) {
			return err
		}
	}
}
