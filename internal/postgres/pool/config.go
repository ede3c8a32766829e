package pool

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// SettingPrefix begins the names of the declared settings that a Config is read from.
	SettingPrefix = "cellmend.pool_"

	defaultQueue, defaultWait = 10000, 30 * time.Second
	maxSize, maxQueue         = 5000, 100000
)

// Config is what an operator has declared about pooling.
type Config struct {
	// Size is how many backends one role has in one database. With 0, nobody is pooled.
	//
	// That is the default, although a pool saves most of a server's memory and all logins at a failover. Pooled clients can wait for
	// each other, and can miss a currval. Set it for roles with many clients and short transactions. See journal/transaction-pool.md.
	Size int
	// Roles is empty if all are pooled.
	Roles []string
	// Queue is how many sessions may wait for one pool, and Wait for how long.
	Queue int
	Wait  time.Duration
}

// ReadConfig takes a server's settings, each as name=value. It returns the first error, and leaves out what is wrong.
func ReadConfig(settings []string) (c Config, first error) {
	c.Queue, c.Wait = defaultQueue, defaultWait
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		if key, ours := strings.CutPrefix(strings.ToLower(name), SettingPrefix); ours {
			if err := c.set(key, strings.Trim(value, "' ")); err != nil && first == nil {
				first = fmt.Errorf("%s %w", name, err)
			}
		}
	}
	return c, first
}

func (c *Config) set(key, value string) error {
	number := func(into *int, least, most int) error {
		n, err := strconv.Atoi(value)
		if err != nil || n < least || n > most {
			return fmt.Errorf("must be a number from %d to %d, and is %q", least, most, value)
		}
		*into = n
		return nil
	}
	switch key {
	case "size":
		return number(&c.Size, 0, maxSize)
	case "queue":
		return number(&c.Queue, 1, maxQueue)
	case "roles":
		c.Roles = strings.FieldsFunc(value, func(r rune) bool { return r == ',' || r == ' ' })
	case "wait":
		wait, err := time.ParseDuration(value)
		if err != nil || wait <= 0 {
			return fmt.Errorf("must be a time such as 30s, and is %q", value)
		}
		c.Wait = wait
	default:
		return fmt.Errorf("is not known: a pool has %ssize, roles, queue and wait", SettingPrefix)
	}
	return nil
}

// Covers reports whether a role's new sessions are pooled.
func (c Config) Covers(role string) bool {
	return c.Size > 0 && (len(c.Roles) == 0 || slices.Contains(c.Roles, role))
}
