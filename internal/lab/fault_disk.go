package lab

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
)

func (k *strike) imagePath(name string) string {
	return filepath.Join(k.s.DataDir, "images", cmp.Or(k.Image, "default"), name)
}

// copyTree keeps owners, modes and holes, which a database may depend on.
func copyTree(from, to string) error {
	if err := errors.Join(os.RemoveAll(to), os.MkdirAll(filepath.Dir(to), 0o755)); err != nil {
		return err
	}
	if output, err := exec.Command("cp", "-a", "--", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", from, err, bytes.TrimSpace(output))
	}
	return nil
}

// diskImage freezes its targets meanwhile, so that the image is one that a crash could leave.
func (k *strike) diskImage() error {
	running := filter(k.targets, func(p *part) bool { return !k.s.isFrozen(p) })
	err := k.s.pause(running)
	if err == nil {
		err = each(k.targets, func(p *part) error { return copyTree(p.DataDir, k.imagePath(p.Name)) })
	}
	return errors.Join(err, k.s.resume(running))
}

// damage changes the targets' data while they are down. Stores are then started
// again, and replicas are left to the agents.
func (k *strike) damage(change func(*part) error) error {
	if k.Value == Live {
		return each(k.targets, change)
	}
	return k.whileNoneStarts(ofKind(k.targets, Replica), func() error {
		if err := k.s.stop(k.targets); err != nil {
			return err
		}
		stores := filter(k.targets, func(p *part) bool { return p.Kind.isStore() && p.keptDown.Load() == 0 })
		return errors.Join(each(k.targets, change), each(stores, k.s.launch))
	})
}

func emptyData(p *part) error {
	entries, err := os.ReadDir(p.DataDir)
	errs := []error{ignoring(err, os.ErrNotExist)}
	for _, entry := range entries {
		// A server that still runs can make a file in a directory that is being emptied.
		err := error(syscall.ENOTEMPTY)
		for try := 0; try < 10 && errors.Is(err, syscall.ENOTEMPTY); try++ {
			err = os.RemoveAll(filepath.Join(p.DataDir, entry.Name()))
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (k *strike) diskEmpty() error { return k.damage(emptyData) }

// hostEmpty empties the disk only as the power returns, so that its audit trails can be read until then.
func (k *strike) hostEmpty() error {
	hosts := k.targets
	if err := k.powerLoss(); err != nil {
		return err
	}
	k.onUndo(func() error {
		return each(hosts, func(h *part) error {
			h.listing.Lock()
			defer h.listing.Unlock()
			k.s.roster.setReplicas(h, nil)
			return emptyData(h)
		})
	})
	return nil
}

// damagingPromises returns the action that changes the files in which a replica
// and its host keep its tokens.
func damagingPromises(change func(path string) error) func(*strike) error {
	return func(k *strike) error {
		return k.damage(func(p *part) error {
			names, _ := fs.Glob(os.DirFS(p.Audit), cmp.Or(k.Value, "*")+".promise") // the pattern is sound
			if len(names) == 0 {
				return fmt.Errorf("%s has no such file", p.Name)
			}
			var errs []error
			for _, name := range names {
				errs = append(errs, change(filepath.Join(p.Audit, name)))
			}
			return errors.Join(errs...)
		})
	}
}

func scramble(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	rand.Read(data)
	return os.WriteFile(path, data, 0o600)
}

func (k *strike) diskRollback() error {
	for _, p := range k.targets {
		if _, err := os.Stat(k.imagePath(p.Name)); err != nil {
			return fmt.Errorf("%s has no such image: take one first with %s", p.Name, DiskImage)
		}
	}
	return k.damage(func(p *part) error { return copyTree(k.imagePath(p.Name), p.DataDir) })
}

// logFiles has, for the lab's engine, the patterns of its log's segments and of a file that begins with a checksum.
func (k *strike) logFiles() (segments, sealed string) {
	switch k.s.layout.Topology.Engine {
	case Postgres:
		return "postgres/current/log/0000*", "postgres/current/ledger"
	case MySQL:
		return "mysql/current/log/log-*", "mysql/current/log/log-*"
	}
	return "data-*/log-*", "data-*/log-*"
}

// filesOf lists those of a replica's files that match a pattern, oldest first.
func filesOf(p *part, pattern string) []string {
	paths, _ := fs.Glob(os.DirFS(p.DataDir), pattern) // the patterns are sound
	for i := range paths {
		paths[i] = filepath.Join(p.DataDir, paths[i])
	}
	return paths
}

// overwrite changes bytes in the first of some files that has any but zeros.
// Edit gets that file less its trailing zeros, and returns where its patch goes.
func overwrite(p *part, paths []string, edit func(data []byte) (offset int, patch []byte)) error {
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if data = bytes.TrimRight(data, "\x00"); len(data) == 0 {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		offset, patch := edit(data)
		_, err = file.WriteAt(patch, int64(offset))
		return errors.Join(err, file.Close())
	}
	return fmt.Errorf("%s has no log to damage", p.Name)
}

func (k *strike) diskTear() error {
	const torn = 5
	return k.damage(func(p *part) error {
		pattern, _ := k.logFiles()
		segments := filesOf(p, pattern)
		slices.Reverse(segments)
		return overwrite(p, segments, func(data []byte) (int, []byte) { return max(len(data)-torn, 0), make([]byte, torn) })
	})
}

func (k *strike) diskCorrupt() error {
	// So early a byte is under a checksum, and can't be taken for a torn tail.
	const early = 20
	return k.damage(func(p *part) error {
		_, pattern := k.logFiles()
		return overwrite(p, filesOf(p, pattern), func(data []byte) (int, []byte) {
			at := min(early, len(data)-1)
			return at, []byte{^data[at]}
		})
	})
}
