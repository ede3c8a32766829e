package screen

import (
	"context"
	"fmt"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/stream"
)

// variable is one of a session's that the binlog does not carry. No setting can change its usual value, which appliers have.
type variable struct {
	name, usual string
	// usedBy is in the text of any expression that depends on it.
	usedBy string
}

func variables() [3]variable {
	return [...]variable{{"div_precision_increment", "4", "/"}, {"default_week_format", "0", "week"}, {"block_encryption_mode", "aes-128-ecb", "aes_"}}
}

// Check returns stream.ErrUnfit if followers would run a transaction differently. Its session must still be waiting for the commit.
func Check(ctx context.Context, session *server.Session, transaction []byte) error {
	thread, statement := binlog.StatementOf(transaction)
	var screen Screen
	if screen.Read([]byte(statement)); screen.Refusal != nil {
		return fmt.Errorf("%w: %w", stream.ErrUnfit, screen.Refusal)
	}
	if !screen.altersTable {
		return nil
	}
	// A table that is copied has its stored columns computed again.
	stored, err := session.StoredExpressions(ctx, statement)
	if err != nil {
		return err
	}
	computed := strings.ToLower(strings.NewReplacer("/*", "", "*/", "").Replace(statement) + strings.Join(stored, " "))
	for _, v := range variables() {
		if !strings.Contains(computed, v.usedBy) {
			continue
		}
		value, err := session.ShowInThread(ctx, thread, v.name)
		if err != nil {
			return err
		}
		if value != v.usual {
			return fmt.Errorf("%w: followers would run an ALTER TABLE without its session's %s of %q", stream.ErrUnfit, v.name, value)
		}
	}
	return nil
}
