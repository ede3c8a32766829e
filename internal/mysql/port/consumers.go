package port

import (
	"context"
	"errors"
	"io"
	"slices"

	"cellmend/internal/mysql/wire"
	"cellmend/internal/sched"
	"cellmend/internal/transport/proxy"
)

// errBinlog is the error on which a replica stops asking for a source's binlog.
const errBinlog = 1236

// readerRole must have been granted to a client that asks for the binlog.
const readerRole = "binlog_reader"

// consumer is a session that has asked for the binlog. It gets the guard's log, since the server's own may have transactions with no
// write quorum, and is deleted at each start. It takes nothing more from the server than its verdict on the client.
type consumer struct {
	*session
	request, verdict []byte
	// drained is signalled while the client has taken all that it was sent.
	drained chan struct{}
}

func whole(packet []byte) bool {
	return len(packet) > wire.HeaderBytes && len(packet) >= wire.HeaderBytes+wire.PayloadBytes(packet)
}

func (c *consumer) takeRequest(p []byte) error {
	if whole(c.request) {
		return nil
	}
	if c.request = append(c.request, p...); !whole(c.request) {
		return nil
	}
	return c.pump.ToServer(c.tracker.Query("set role " + readerRole))
}

func (c *consumer) takeAnswer(p []byte) error {
	if whole(c.verdict) {
		return nil
	}
	if c.verdict = append(c.verdict, p...); !whole(c.verdict) {
		return nil
	}
	c.pump.Go(func() {
		to := wire.Conn{W: c}
		to.Answering()
		err := errors.New("the binlog is only for accounts that have been granted the role " + readerRole)
		if c.verdict[wire.HeaderBytes] == wire.OK {
			err = c.service.backend.SendLog(c.pump.Context(), c.id, c.request[wire.HeaderBytes:], &to)
		}
		if err != nil && !errors.Is(err, context.Canceled) {
			_ = to.Write(wire.Failure(errBinlog, "HY000", "cellmend: "+err.Error())) // The session ends either way.
		}
		c.pump.Step(func() error { c.left = io.EOF; return nil })
	})
	// The server sees an idle session from here on, and must not end it for that.
	return c.pump.ToServer(c.tracker.Query("set wait_timeout = 31536000"))
}

// Write sends a piece at a time, each once the client has taken what came before. A whole packet could be more than a socket queues.
func (c *consumer) Write(p []byte) (sent int, _ error) {
	for piece := range slices.Chunk(p, proxy.ReadBytes) {
		select {
		case <-c.drained:
		case <-c.pump.Context().Done():
			return sent, context.Canceled
		}
		c.pump.Step(func() error { return c.pump.ToClient(piece) })
		sent += len(piece)
	}
	return sent, nil
}

func (c *consumer) stepped() {
	if c != nil && !c.pump.AnswersQueued() {
		sched.Nudge(c.drained)
	}
}
