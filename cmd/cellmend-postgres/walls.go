package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/internal/config"
	"cellmend/internal/host"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/enclosure"
	"cellmend/internal/replica"
)

// wallsOf hides the fleet's secrets from a replica's server, and the data of its host and of any host beside that.
// The operator's own files stay in view, and so does ca.crt, which a subscription may name.
func wallsOf(launch replica.Launch, hostDir string) (walls enclosure.Walls) {
	walls.Hidden = []string{launch.PasswordFile, config.VerifierFile(launch.PasswordFile), config.SHA2File(launch.PasswordFile)}
	holders := pki.Holders(launch.Certs)
	files, _ := os.ReadDir(launch.Certs) // what is not listed stays hidden
	for _, file := range files {
		path := filepath.Join(launch.Certs, file.Name())
		secret := path == pki.Paths(launch.Certs, "ca").Key || slices.Contains(walls.Hidden, path)
		if !secret && !slices.Contains(holders, strings.TrimSuffix(file.Name(), filepath.Ext(path))) {
			walls.Shown = append(walls.Shown, path)
		}
	}
	// A key may be a link to another directory. The whole directory is covered too, since a renewal would uncover a single file.
	for _, holder := range holders {
		walls.Hidden = append(walls.Hidden, pki.Paths(launch.Certs, holder).Key)
	}
	walls.Hidden = append(walls.Hidden, launch.Certs)
	_ = os.Mkdir(host.Layout{Data: hostDir}.Retired(), 0o700) // it can be covered only if it exists, which it may do already
	for _, layout := range (host.Layout{Data: hostDir}).WithNeighbours() {
		walls.Hidden = append(walls.Hidden, layout.Private()...)
	}
	// An archive command may run ssh, which takes an included file only from root or its own user. Distributions include these.
	walls.Copied = []string{"/etc/ssh/ssh_config.d", "/etc/crypto-policies/back-ends"}
	return walls
}
