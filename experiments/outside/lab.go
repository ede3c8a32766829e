package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// lab gives commands to one lab.
type lab struct{ program, dir string }

// process is a row of "lab ps".
type process struct {
	Name, Kind, Cell, Addr, Shard, Host, Log string
	PID                                      int
	APIAddr                                  string `json:"api_addr"`
	DataDir                                  string `json:"data_dir"`
}

func (l lab) run(ctx context.Context, args ...string) ([]byte, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, l.program, args...)
	cmd.Stderr = &stderr
	defer time.AfterFunc(limit, func() { fmt.Printf("cellmend %s has not returned after %v\n", strings.Join(args, " "), limit) }).Stop()
	out, err := cmd.Output()
	if err != nil {
		return out, fmt.Errorf("cellmend %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return out, nil
}

func (l lab) lab(ctx context.Context, command string, args ...string) ([]byte, error) {
	return l.run(ctx, append([]string{"lab", command, "--dir", l.dir}, args...)...)
}

func (l lab) ps(ctx context.Context, targets ...string) (rows []process, err error) {
	out, err := l.lab(ctx, "ps", append(targets, "--json")...)
	if err != nil {
		return nil, err
	}
	return rows, json.Unmarshal(out, &rows)
}

// inject gives each line to "lab fault" in turn.
func (l lab) inject(ctx context.Context, lines ...string) error {
	for _, line := range lines {
		if _, err := l.lab(ctx, "fault", strings.Fields(line)...); err != nil {
			return err
		}
	}
	return nil
}

// roles returns a shard's primary and its followers, of which there are at least two.
func (l lab) roles(ctx context.Context, shard string) (primary process, followers []process, err error) {
	primaries, err := l.ps(ctx, shard+"/primary")
	if err != nil {
		return process{}, nil, err
	}
	if followers, err = l.ps(ctx, shard+"/follower"); err != nil {
		return process{}, nil, err
	}
	if len(primaries) != 1 || len(followers) < 2 {
		return process{}, nil, fmt.Errorf("%s has the primaries %v and the followers %v", shard, primaries, followers)
	}
	return primaries[0], followers, nil
}

func (l lab) password() (string, error) {
	text, err := os.ReadFile(filepath.Join(l.dir, "password"))
	return strings.TrimSpace(string(text)), err
}
