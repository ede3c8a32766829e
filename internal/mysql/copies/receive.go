package copies

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/s2"

	"cellmend/internal/disk"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/shard"
)

// unpacker puts a copy in a directory.
type unpacker struct {
	dir  string
	opts txlog.Options
	// log is nil until the history has come.
	log              *txlog.Log
	versioned, ended bool
}

// Unpack durably puts a whole copy in a directory, which it first empties. It returns where the copy's log ends.
func Unpack(from io.Reader, dir string, opts txlog.Options) (end shard.Position, err error) {
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return end, err
	}
	u := &unpacker{dir: dir, opts: opts}
	defer func() {
		if u.log != nil {
			u.log.Close()
		}
	}()
	stream := s2.NewReader(from)
	for archive := tar.NewReader(stream); !u.ended; {
		member, err := archive.Next()
		if err != nil {
			return end, fmt.Errorf("the copy is not whole: %w", err)
		}
		if err := u.take(member, archive); err != nil {
			return end, fmt.Errorf("the copy's %s: %w", member.Name, err)
		}
	}
	_, err = io.Copy(io.Discard, stream)
	return u.log.State().End, errors.Join(err, disk.SyncTree(dir))
}

func (u *unpacker) take(member *tar.Header, content io.Reader) error {
	if top, _, _ := strings.Cut(path.Clean(member.Name), "/"); top == home.Data && u.versioned {
		return writeMember(filepath.Join(u.dir, member.Name), member, content)
	}
	data, err := io.ReadAll(content)
	switch name := member.Name; {
	case err != nil:
		return err
	case !u.versioned:
		if u.versioned = name == versionMember && string(data) == version; !u.versioned {
			return fmt.Errorf("format version %.8q is unknown: this build reads version %s", data, version)
		}
	case name == waitMember:
	case name == historyMember && u.log == nil:
		var before txlog.History
		if err = json.Unmarshal(data, &before); err == nil {
			u.log, err = txlog.Create(filepath.Join(u.dir, home.Log), u.opts, before)
		}
	case name == entriesMember && u.log != nil:
		return u.log.Append(data)
	case name == endMember && u.log != nil:
		u.ended = true
	default:
		return errors.New("it is out of place")
	}
	return err
}

func writeMember(path string, member *tar.Header, content io.Reader) error {
	if member.Typeflag == tar.TypeDir {
		return os.Mkdir(path, 0o700)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	// Syncing as it goes keeps any one wait short, and the replica's own commits from queueing behind gigabytes.
	const syncEvery = 32 << 20
	for err == nil {
		_, err = io.CopyN(file, content, syncEvery)
		err = cmp.Or(file.Sync(), err)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Receiver takes a copy piece by piece.
type Receiver struct {
	pipe *io.PipeWriter
	// end and err are set once done is closed.
	done chan struct{}
	end  shard.Position
	err  error
}

// NewReceiver has spawn run a goroutine that unpacks the copy. That ends with ctx, or at Close.
func NewReceiver(ctx context.Context, spawn func(func()), dir string, opts txlog.Options) *Receiver {
	reader, writer := io.Pipe()
	r := &Receiver{pipe: writer, done: make(chan struct{})}
	spawn(func() {
		defer close(r.done)
		defer context.AfterFunc(ctx, func() { reader.Close() })()
		r.end, r.err = Unpack(reader, dir, opts)
		reader.CloseWithError(r.err)
	})
	return r
}

// Write takes the next piece.
func (r *Receiver) Write(piece []byte) error {
	_, err := r.pipe.Write(piece)
	return err
}

// Close waits until the copy is on disk, and returns where its log ends, or why it is not whole. It may be called again.
func (r *Receiver) Close() (shard.Position, error) {
	r.pipe.Close()
	<-r.done
	return r.end, r.err
}
