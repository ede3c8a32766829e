package postgres

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/rebuild"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// streamBuffer holds one of the guard's pieces.
const streamBuffer = 1 << 20

// streamer gives and takes a whole copy as version 0.3 does, as a tar of its files.
type streamer struct{ e *Engine }

// OpenCopy implements engine.Streamer.
func (s streamer) OpenCopy() (engine.CopyReader, error) {
	source, err := s.e.GiveCopy()
	if err != nil {
		return nil, err
	}
	r := &tarReader{CopySource: source, sched: s.e.opts.Sched}
	r.out = tar.NewWriter(&r.unsent)
	return r, nil
}

type tarReader struct {
	engine.CopySource
	sched  sched.Scheduler
	out    *tar.Writer
	unsent bytes.Buffer
	// file is the latest to be listed, of which so much has been read.
	file  engine.CopyFile
	read  int64
	ended bool
}

func (r *tarReader) Next(maxBytes int) ([]byte, error) {
	for r.unsent.Len() < maxBytes && !r.ended {
		step := r.addHeader
		if r.read < r.file.Size {
			step = r.addContent
		}
		if err := step(); err != nil {
			return nil, err
		}
	}
	if r.unsent.Len() == 0 {
		return nil, io.EOF
	}
	return bytes.Clone(r.unsent.Next(maxBytes)), nil
}

func (r *tarReader) addHeader() (err error) {
	r.read = 0
	switch r.file, err = r.CopySource.Next(); {
	case errors.Is(err, engine.ErrNotYet) || errors.Is(err, engine.ErrBarrier):
		return nil
	case errors.Is(err, engine.ErrEnd):
		r.ended = true
		return r.out.Close()
	case err != nil:
		return err
	case r.file.Dir:
		return r.out.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: r.file.Name})
	}
	return r.out.WriteHeader(&tar.Header{Name: r.file.Name, Size: r.file.Size})
}

func (r *tarReader) addContent() (err error) {
	r.sched.Outside(func() {
		content := make([]byte, min(r.file.Size-r.read, streamBuffer))
		if _, err = r.file.Content.ReadAt(content, r.read); err == nil {
			_, err = r.out.Write(content)
		}
		r.read += int64(len(content))
	})
	return err
}

// Restore implements engine.Streamer.
func (s streamer) Restore() (engine.CopyWriter, error) {
	e := s.e
	if err := e.DiscardCopy(); err != nil {
		return nil, err
	}
	if _, err := e.TakeCopy(); err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	w := &tarWriter{installer: installer{e}, pipe: writer}
	w.extractor.Go(func() error {
		defer context.AfterFunc(e.life, func() { reader.CloseWithError(e.life.Err()) })()
		// With a whole piece in the buffer, the next is asked for while this one is written.
		err := rebuild.Extract(e.home.Dir, bufio.NewReaderSize(reader, streamBuffer), incoming)
		reader.CloseWithError(err)
		return err
	})
	return w, nil
}

type tarWriter struct {
	installer
	pipe      *io.PipeWriter
	extractor errgroup.Group
}

func (w *tarWriter) Write(data []byte) error {
	return w.e.outside(func() error {
		_, err := w.pipe.Write(data)
		return err
	})
}

func (w *tarWriter) Seal() (shard.Position, error) {
	if err := w.e.outside(func() error { return errors.Join(w.pipe.Close(), w.extractor.Wait()) }); err != nil {
		return shard.Position{}, err
	}
	return w.installer.Seal()
}

func (w *tarWriter) Abort() {
	w.e.opts.Sched.Outside(func() {
		w.pipe.CloseWithError(errors.New("the copy was abandoned"))
		_ = w.extractor.Wait()
	})
	w.installer.Abort()
	_ = w.e.DiscardCopy() // the guard tries again
}
