package kind

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/archivecmd"
	"cellmend/internal/backupplan"
	"cellmend/internal/hbaline"
)

// postgres is the kind of cmd/cellmend-postgres. Its clients name a shard, so it owns no keys.
func postgres() Kind {
	return Kind{
		Name: "postgres", Title: "PostgreSQL", Program: "cellmend-postgres", GatewayProtocol: "postgresql", Adopts: true, ManySessions: true,
		Slot: "logical slot", SlotRemedy: "let their consumers catch up, or drop them", StoresVerifier: true, LogsBytes: true,
	}
}

// Postgres is what a group's PostgreSQL servers are to be like.
type Postgres struct {
	Settings map[string]string `yaml:"settings,omitempty"`
	// Access has the lines of pg_hba.conf.
	Access    []string   `yaml:"access,omitempty"`
	Locale    string     `yaml:"locale,omitempty"`
	Overrides Overrides  `yaml:"overrides,omitempty"`
	Roles     []Role     `yaml:"roles,omitempty"`
	Databases []Database `yaml:"databases,omitempty"`
	// ClientCertificates is nil unless Access asks for any.
	ClientCertificates *ClientCertificates `yaml:"client-certificates,omitempty"`
	// Backup is nil unless cellmend is to take the group's backups.
	Backup *backupplan.Plan `yaml:"backup,omitempty"`
}

// Check implements Block. Whether a server takes a setting or a rule, only a trial shows.
func (p *Postgres) Check(shards int) (string, error) {
	if key, err := p.Overrides.check(p.Settings, shards, p.checkSettings); err != nil {
		return key, err
	}
	if key, err := p.checkObjects(); err != nil {
		return key, err
	}
	for i, line := range p.Access {
		kind, _, _ := strings.Cut(strings.Join(strings.Fields(line), " "), " ")
		if !oneLine(line) || !slices.Contains([]string{"host", "hostssl", "hostnossl"}, kind) {
			return fmt.Sprintf("access[%d]", i), errors.New("a rule is one line of pg_hba.conf that begins with host, hostssl or hostnossl")
		}
	}
	if i, err := hbaline.CheckAll(p.Access, p.ClientCertificates != nil); err != nil {
		return fmt.Sprintf("access[%d]", i), err
	}
	if err := p.ClientCertificates.check(p.Access); err != nil {
		return "client-certificates", err
	}
	if !regexp.MustCompile(`^([A-Za-z][\w.@-]*)?$`).MatchString(p.Locale) {
		return "locale", fmt.Errorf("%q is not a locale such as en_US.UTF-8", p.Locale)
	}
	return p.checkBackup()
}

// Overridden implements Block.
func (p *Postgres) Overridden() Overrides { return p.Overrides }

func oneLine(text string) bool { return !strings.ContainsAny(strings.TrimSpace(text), "\n\r\x00") }

func (p *Postgres) checkSettings(settings map[string]string, shards int) (string, error) {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		switch key, value := "settings."+name, settings[name]; {
		case !regexp.MustCompile(`^[a-z_][a-z0-9_.]*$`).MatchString(name) || strings.HasPrefix(name, "include"):
			return key, fmt.Errorf("%q is not the name of a setting", name)
		case !oneLine(value):
			return key, fmt.Errorf("the value of %s must be one line: fold a long one with >", name)
		case name == "archive_command" && strings.Contains(value, "%") && shards > 1 && !strings.Contains(value, shardMark):
			return key, fmt.Errorf("each shard needs an archive of its own, so put %s in the command", shardMark)
		}
	}
	if method := archivecmd.Of(settings); method.Check() != nil && !archivecmd.Trusted(settings) {
		return "settings." + method.Setting, method.Check()
	}
	if p.Backup == nil {
		return "", nil
	}
	for _, name := range slices.Sorted(maps.Keys(p.Backup.For("").Settings())) {
		if _, given := settings[name]; given {
			return "settings." + name, fmt.Errorf("the key backup decides %s, so leave that out", name)
		}
	}
	return "", nil
}

func (p *Postgres) checkBackup() (string, error) {
	if p.Backup == nil {
		return "", nil
	}
	if key, err := p.Backup.Check(); err != nil {
		return "backup." + key, err
	}
	return "", nil
}

// settingsOf returns a shard's settings, with those that its backups need.
func (p *Postgres) settingsOf(shard string) map[string]string {
	given := p.Overrides.settingsOf(shard, p.Settings)
	if p.Backup == nil {
		return given
	}
	settings := p.Backup.For(shard).Settings()
	settings["archive_timeout"] = "1min"
	maps.Copy(settings, given)
	return settings
}

// Declaration implements Block.
func (p *Postgres) Declaration(shard string) *api.Declaration {
	d := &api.Declaration{Locale: p.Locale, Objects: p.objects(shard), ClientAuthority: p.ClientCertificates.declared()}
	d.Settings = listSettings(p.settingsOf(shard), shard)
	for _, line := range p.Access {
		d.Access = append(d.Access, strings.TrimSpace(line))
	}
	return d
}

// listSettings gives a shard's settings as name=value, sorted by name.
func listSettings(settings map[string]string, shard string) (list []string) {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		value := settings[name]
		if strings.ContainsAny(value, "\r\n") { // a block's; spaces that are quoted are meant
			value = strings.TrimSpace(value)
		}
		list = append(list, name+"="+strings.ReplaceAll(value, shardMark, shard))
	}
	return list
}
