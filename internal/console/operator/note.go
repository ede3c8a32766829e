package operator

import (
	"context"
	"fmt"
	"io"
	"strings"

	"cellmend/api"
	"cellmend/internal/transport"
)

// Noted runs a command that no agent carries out, and first has one put it in the history. A failure gets a second entry.
// Such a command may be what brings the agents back, so it runs without them too, with a warning.
// The certificate that operators share names nobody, so its commands are not noted.
func (c *Client) Noted(ctx context.Context, warnings io.Writer, command, detail string, run func() error) error {
	if c.holder == transport.SharedOperator {
		return run()
	}
	note := func(failure string) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
		defer cancel()
		request := &api.NoteRequest{Asker: c.asker(), Command: command, Detail: abridge(detail), Error: abridge(failure)}
		_, err := change[api.Empty](ctx, c, anyCell, request)
		return err
	}
	if err := note(""); err != nil {
		_, _ = fmt.Fprintf(warnings, "The history will lack this command: %v\n", err)
		return run()
	}
	err := run()
	if err != nil {
		_ = note(err.Error()) // the history has the command itself
	}
	return err
}

func abridge(text string) string {
	const most = 1000
	return strings.ToValidUTF8(text[:min(len(text), most)], "")
}
