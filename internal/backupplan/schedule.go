package backupplan

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"time"
)

// Each shard's backups fall due at instants of its own, which its name picks. So a group's backups are spread over the period or
// the window, and each new primary finds the same instants without asking anyone.

// parseWindow returns when a window opens, as the time since midnight, and its length.
func parseWindow(text string) (opens, length time.Duration, err error) {
	first, second, _ := strings.Cut(text, "-")
	from, badFrom := time.Parse("15:04", strings.TrimSpace(first))
	to, badTo := time.Parse("15:04", strings.TrimSpace(second))
	if badFrom != nil || badTo != nil || from.Equal(to) {
		return 0, 0, fmt.Errorf("%q is not two times of day in UTC, such as 01:00-05:00", text)
	}
	return from.Sub(from.Truncate(day)), (to.Sub(from) + day) % day, nil
}

// share is the shard's own part of a span.
func (s *Shard) share(span time.Duration) time.Duration {
	sum := sha256.Sum256([]byte(s.Name))
	return time.Duration(binary.BigEndian.Uint64(sum[:]) % uint64(span))
}

// latest returns the last instant up to now that is an offset after a multiple of a period. It is in whole seconds, as a backup's times are.
func latest(now time.Time, period, offset time.Duration) time.Time {
	offset = offset.Truncate(time.Second)
	return now.Add(-offset).Truncate(period).Add(offset).Truncate(time.Second)
}

// Due returns when a backup last fell due. The next does so Every later.
func (s *Shard) Due(now time.Time) time.Time {
	if opens, length, err := parseWindow(s.Window); err == nil {
		return latest(now, s.Every, opens+s.share(length))
	}
	return latest(now, s.Every, s.share(s.Every))
}

// FullDue returns the last instant after which the next backup was to be a full one.
func (s *Shard) FullDue(now time.Time) time.Time {
	return latest(now, s.FullEvery, s.share(s.FullEvery))
}
