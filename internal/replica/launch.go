// Package replica runs a guard and its engine on a real machine: one to a
// process, or several in a node.
//
// A replica is told everything by its launch file, and reads no configuration.
// While it runs it holds a lock in its directory, which is how a host finds it.
package replica

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"

	"cellmend/api"
)

const launchVersion = 1

// Launch is what a host tells a replica. Its paths are absolute.
type Launch struct {
	Identity *api.Identity `json:"identity"`
	Member   *api.Member   `json:"member"`
	Engine   string        `json:"engine"`
	// HostAddr is guard.Options.HostAddr.
	HostAddr string `json:"host_addr,omitempty"`
	// Dir holds the replica's lock and log, and outlives its data.
	Dir         string `json:"dir"`
	DataDir     string `json:"data_dir"`
	PromiseDir  string `json:"promise_dir"`
	WitnessPath string `json:"witness_path"`
	// AbandonedDir is the latest data directory that its host has set aside after a site's promotion, if any. A copy reuses its blocks.
	AbandonedDir string `json:"abandoned_dir,omitempty"`
	// PromiseMade is guard.Options.PromiseMade.
	PromiseMade bool `json:"promise_made,omitempty"`
	// Certs holds the host's certificate, which its replicas use.
	Certs        string `json:"certs"`
	PasswordFile string `json:"password_file"`
	// SharesAddr says that the other replicas of its node have the same address for their API.
	SharesAddr bool `json:"shares_addr,omitempty"`
	// ByHand is guard.Options.ByHand. It is in no file, since a start by hand reads the same one.
	ByHand bool `json:"-"`
}

// StartedByHostEnv is set in the environment of a replica that its host starts.
const StartedByHostEnv = "CELLMEND_STARTED_BY_HOST"

type launchFile struct {
	Version  int             `json:"version"`
	Checksum uint32          `json:"checksum"`
	Launch   json.RawMessage `json:"launch"`
}

// Write saves a launch file. It is not synced, since each start puts it right.
func (l Launch) Write(path string) error { return WriteNote(path, l) }

// WriteNote saves a value in the form of a launch file: as JSON with a version and a checksum, at one stroke and with no sync.
func WriteNote(path string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	data, err := json.Marshal(launchFile{launchVersion, crc32.ChecksumIEEE(body), body})
	if err != nil {
		return err
	}
	data = append(data, '\n')
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, data) {
		return nil // so a replica can start on a full disk
	}
	draft := path + "." + rand.Text() // two starts may write at once
	if err = os.WriteFile(draft, data, 0o600); err == nil {
		err = os.Rename(draft, path)
	}
	if err != nil {
		_ = os.Remove(draft) // it may never have been made
	}
	return err
}

// ReadLaunch reads a launch file.
func ReadLaunch(path string) (launch Launch, err error) {
	err = ReadNote(path, "launch", &launch)
	return launch, err
}

// ReadNote reads what WriteNote has saved. Its errors call the file by its kind.
func ReadNote(path, kind string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var file launchFile
	switch err := json.Unmarshal(data, &file); {
	case err != nil:
		return fmt.Errorf("%s is not a %s file: %w", path, kind, err)
	case file.Version != launchVersion:
		return fmt.Errorf("%s: format version %d is unknown: this build reads version %d", path, file.Version, launchVersion)
	case file.Checksum != crc32.ChecksumIEEE(file.Launch):
		return fmt.Errorf("%s fails its checksum: the host writes it again at the next start", path)
	}
	return json.Unmarshal(file.Launch, value)
}
