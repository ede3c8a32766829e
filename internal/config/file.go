package config

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"cellmend/internal/engine/kind"

	"github.com/goccy/go-yaml"
	renameio "github.com/google/renameio/v2/maybe"
)

// Load reads and checks a configuration. Its names are in lower case, and its
// paths absolute.
func Load(path string) (*Config, error) {
	text, err := readFile(path)
	if err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	return Parse(path, text, dir)
}

// Parse is Load for a file's text. Its paths are taken from dir, or left as they are if that is empty.
func Parse(name string, text []byte, dir string) (*Config, error) {
	c := new(Config)
	source, err := DecodeBytes(name, text, c)
	if err != nil {
		return nil, err
	}
	c.SetDefaults()
	c.normalize(dir)
	if err := c.check(source); err != nil {
		return nil, err
	}
	return c, nil
}

// Save checks the configuration, and writes it atomically.
func (c *Config) Save(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	data, err := yaml.MarshalWithOptions(c, yaml.IndentSequence(true))
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}

// SetDefaults fills in the paths and engines that were left out.
func (c *Config) SetDefaults() {
	for field, fallback := range map[*string]string{&c.Certs: "certs", &c.PasswordFile: "password", &c.ViewerTokenFile: "viewer-token"} {
		if *field == "" {
			*field = fallback
		}
	}
	if len(c.Engines) == 0 {
		c.Engines = map[string]Engine{kind.Default: {Command: []string{kind.Named(kind.Default).Program, "replica"}}}
	}
}

func (c *Config) normalize(dir string) {
	names := []*string{&c.Fleet}
	paths := []*string{&c.Certs, &c.PasswordFile, &c.ViewerTokenFile}
	stores := []*Store{&c.Global}
	for i := range c.Cells {
		cell := &c.Cells[i]
		names, stores = append(names, &cell.Name), append(stores, &cell.Store)
		for j := range cell.Agents {
			names = append(names, &cell.Agents[j].Name)
		}
		for j := range cell.Hosts {
			names = append(names, &cell.Hosts[j].Name)
		}
	}
	for _, store := range stores {
		for i := range store.Members {
			names = append(names, &store.Members[i].Name, &store.Members[i].Cell)
		}
		if e := store.External; e != nil {
			paths = append(paths, &e.CAFile, &e.CertFile, &e.KeyFile)
		}
	}
	for i := range c.Cells {
		names = append(names, &c.Cells[i].Region)
	}
	for i := range c.Gateways {
		names = append(names, &c.Gateways[i].Name, &c.Gateways[i].Cell)
	}
	for i := range c.Webhooks {
		paths = append(paths, &c.Webhooks[i].SecretFile)
	}
	for _, engine := range c.Engines {
		if len(engine.Command) > 0 && strings.Contains(engine.Command[0], "/") {
			paths = append(paths, &engine.Command[0])
		}
	}
	for _, name := range names {
		*name = strings.ToLower(*name)
	}
	for _, path := range paths {
		if dir != "" && *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
}

// Password reads the password of the database ports.
func (c *Config) Password() (string, error) { return ReadSecret(c.PasswordFile) }

// ViewerToken reads the token of the agents' HTTP ports.
func (c *Config) ViewerToken() (string, error) { return ReadSecret(c.ViewerTokenFile) }

// ReadSecret reads a file that holds one secret, without the space around it.
func ReadSecret(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	text, err := textOf(data)
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	secret := strings.TrimSpace(text)
	if secret == "" {
		return "", fmt.Errorf("%s is empty, and must hold a secret", path)
	}
	if strings.ContainsAny(secret, "\r\n\x00\ufffd") {
		return "", fmt.Errorf("%s must hold only the secret, as one line of text in UTF-8", path)
	}
	return secret, nil
}

// FindProgram looks for a program beside this one, then on PATH.
func FindProgram(name string) (string, error) {
	if self, err := os.Executable(); err == nil && !strings.Contains(name, "/") {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), name)); err == nil {
			return path, nil
		}
	}
	return exec.LookPath(name)
}
