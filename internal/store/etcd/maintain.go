package etcd

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// maintenanceTimeout bounds a request that is on no repair's path.
const maintenanceTimeout = 5 * time.Second

// reclaimTimeout is enough to rewrite three full members.
const reclaimTimeout = 5 * time.Minute

// Do makes a request of etcd's own API, on a member that is in touch with a leader.
func (c *Client) Do(ctx context.Context, request func(context.Context, *grpc.ClientConn) error) error {
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	return c.use(ctx, request)
}

// Ready waits until the store takes writes, and writes nothing.
func (c *Client) Ready(ctx context.Context) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, c.timeout(&c.writes))
		err := c.use(attempt, emptyWrite)
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(c.refusalAge()):
		}
	}
}

// SetReadOnly raises etcd's out-of-space alarm, or clears it.
func (c *Client) SetReadOnly(ctx context.Context, on bool) error {
	return c.Do(ctx, func(ctx context.Context, cc *grpc.ClientConn) error {
		maintenance := pb.NewMaintenanceClient(cc)
		raised, err := maintenance.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET})
		if err != nil {
			return err
		}
		if on {
			_, err = maintenance.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: raised.GetHeader().GetMemberId()})
			return err
		}
		for _, alarm := range raised.GetAlarms() {
			if alarm.GetAlarm() == pb.AlarmType_NOSPACE && err == nil {
				_, err = maintenance.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, Alarm: alarm.GetAlarm(), MemberID: alarm.GetMemberID()})
			}
		}
		return err
	})
}

// Reclaim drops the store's old revisions, shrinks each member's file in turn,
// and clears the out-of-space alarm. A member answers nothing while it shrinks.
func (c *Client) Reclaim(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reclaimTimeout)
	defer cancel()
	if err := c.use(ctx, func(ctx context.Context, cc *grpc.ClientConn) error {
		now, err := touch(ctx, cc)
		if err == nil {
			_, err = pb.NewKVClient(cc).Compact(ctx, &pb.CompactionRequest{Revision: now, Physical: true})
		}
		if errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted) {
			return nil
		}
		return err
	}); err != nil {
		return err
	}
	for _, addr := range c.options.Addrs {
		cc, err := c.open(addr, nil)
		if err == nil {
			_, err = pb.NewMaintenanceClient(cc).Defragment(ctx, &pb.DefragmentRequest{})
			_ = cc.Close()
		}
		if err != nil {
			return fmt.Errorf("%s: %w", addr, translate(err))
		}
	}
	return c.SetReadOnly(ctx, false)
}

// Snapshot saves a backup in etcd's own format. The file appears only once it is
// whole and its checksum is right.
func (c *Client) Snapshot(ctx context.Context, path string) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes a temporary file
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(listingTimeout, cancel)
	defer stalled.Stop()
	if err := c.use(ctx, func(ctx context.Context, cc *grpc.ClientConn) error {
		// The member must first catch up with every write that has been answered.
		if _, err := touch(ctx, cc); err != nil {
			return err
		}
		stream, err := pb.NewMaintenanceClient(cc).Snapshot(ctx, &pb.SnapshotRequest{})
		for err == nil {
			var part *pb.SnapshotResponse
			if part, err = stream.Recv(); err == nil {
				_, err = file.Write(part.GetBlob())
				stalled.Reset(listingTimeout)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}); err != nil {
		return err
	}
	if _, err := CheckSnapshot(file.Name()); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// CheckSnapshot verifies the checksum at the end of a backup, and returns it.
func CheckSnapshot(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	if _, err := io.CopyN(hash, file, max(info.Size()-sha256.Size, 0)); err != nil {
		return nil, err
	}
	sum, err := io.ReadAll(io.LimitReader(file, sha256.Size))
	if err == nil && !bytes.Equal(sum, hash.Sum(nil)) {
		err = fmt.Errorf("%s is not a whole snapshot of a store: its checksum is wrong", path)
	}
	return sum, err
}

// SyncDir makes a rename in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
