package copies

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/s2"

	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/txlog"
)

// The names of the archive's other members.
const (
	versionMember = "version"
	waitMember    = "wait"
	historyMember = "history"
	entriesMember = "entries"
	endMember     = "end"

	version   = "1"
	waitEvery = 200 * time.Millisecond
)

// Writer adds to a copy.
type Writer struct {
	archive *tar.Writer
	stream  *s2.Writer
}

// Write makes a whole copy of what fill adds.
func Write(to io.Writer, fill func(*Writer) error) error {
	w := &Writer{stream: s2.NewWriter(to, s2.WriterConcurrency(1))}
	w.archive = tar.NewWriter(w.stream)
	if err := w.put(versionMember, []byte(version)); err != nil {
		return err
	}
	if err := fill(w); err != nil {
		return err
	}
	return errors.Join(w.put(endMember, nil), w.archive.Close(), w.stream.Close())
}

func (w *Writer) put(name string, content []byte) error {
	err := w.archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(content)), Mode: 0o600})
	if err == nil {
		_, err = w.archive.Write(content)
	}
	return err
}

// While runs some work, and meanwhile keeps bytes coming, so that the receiver does not take the copy for stalled.
func (w *Writer) While(work func() error) error {
	done := make(chan error)
	go func() { done <- work() }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(waitEvery):
			if err := errors.Join(w.put(waitMember, nil), w.stream.Flush()); err != nil {
				return errors.Join(err, <-done)
			}
		}
	}
}

// MoveFiles adds a snapshot of a data directory, and deletes each file once it has.
func (w *Writer) MoveFiles(dir string) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		name := home.Data + path[len(dir):]
		if info.IsDir() {
			return w.archive.WriteHeader(&tar.Header{Name: name, Typeflag: tar.TypeDir, Mode: 0o700})
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := w.archive.WriteHeader(&tar.Header{Name: name, Size: info.Size(), Mode: 0o600}); err != nil {
			return err
		}
		_, err = io.Copy(w.archive, file)
		return errors.Join(err, os.Remove(path))
	})
}

// AddLog adds the entries after one index and up to another.
func (w *Writer) AddLog(log *txlog.Log, after, upTo uint64) error {
	history, _ := json.Marshal(log.State().Until(after)) // It has only plain fields.
	if err := w.put(historyMember, history); err != nil {
		return err
	}
	return log.Each(after, upTo, func(frames []byte) error { return w.put(entriesMember, frames) })
}

// Sender gives a copy piece by piece.
type Sender struct {
	pipe   *io.PipeReader
	cancel context.CancelFunc
}

// NewSender has spawn run a goroutine that makes the copy. That ends with ctx, or at Close.
func NewSender(ctx context.Context, spawn func(func()), fill func(context.Context, *Writer) error) *Sender {
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { reader.Close() })
	spawn(func() { writer.CloseWithError(Write(writer, func(w *Writer) error { return fill(ctx, w) })) })
	return &Sender{reader, cancel}
}

// Next waits for the next piece, and returns io.EOF after the last.
func (s *Sender) Next(maxBytes int) ([]byte, error) {
	piece := make([]byte, maxBytes)
	n, err := s.pipe.Read(piece)
	return piece[:n], err
}

// Close does not wait.
func (s *Sender) Close() { s.cancel() }
