package server

import (
	"context"
	"fmt"
	"strings"
)

// Numbers is Row, for a query whose columns are numbers. It stores them in into.
func (s *Session) Numbers(ctx context.Context, query string, into ...any) error {
	row, err := s.Row(ctx, query)
	if err == nil {
		_, err = fmt.Sscan(strings.Join(row, " "), into...)
	}
	return err
}
