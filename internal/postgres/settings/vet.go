package settings

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/postgres/pool"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/unlogged"
)

// vetQuery gives the cluster's locale, and where the server looks for libraries.
const vetQuery = server.Briefly + `select ` + server.LocaleColumn + `,
	(select setting from pg_config() where name = 'PKGLIBDIR'), current_setting('dynamic_library_path')`

// Vet returns what a trial of a declaration would object to, as far as that shows with no change and no restart.
func (k *Keeper) Vet(ctx context.Context, request *api.VetRequest) ([]string, error) {
	given := request.GetDeclaration()
	d := &declaration{Settings: given.GetSettings(), Access: given.GetAccess(), Locale: given.GetLocale()}
	row, err := k.opts.Session.Row(ctx, vetQuery)
	if err != nil {
		return nil, err
	}
	objections := slices.Concat(k.reserved(d), d.missingLibraries(row[1], row[2]), d.badAddresses())
	if err := CheckCommitWait(d.Settings); err != nil {
		objections = append(objections, err.Error())
	}
	if _, wrong := pool.ReadConfig(d.Settings); wrong != nil {
		objections = append(objections, wrong.Error())
	}
	if !request.GetForNewShard() {
		var table string
		if unlogged.GivenUp(k.ServerSettings()) && !unlogged.GivenUp(k.settingsUnder(d)) {
			table, err = k.opts.Unlogged.Find(ctx)
		}
		objections = slices.Concat(objections, k.undeclared(d), d.conflicts(table, row[0]))
	}
	if len(objections) == 0 {
		if refusal := k.home.ParseSettings(ctx, k.opts.Data, k.settingsUnder(d)); refusal != nil {
			objections = append(objections, strings.ToValidUTF8("the server refuses them: "+refusal.Error(), "?"))
		} else if refusal := k.home.TryAsClient(ctx, d.Settings); refusal != nil {
			objections = append(objections, "no client can log in: "+refusal.Message)
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return objections, err
}

// missingLibraries looks for those that are to be preloaded, as the server would. To load one could change something.
func (d *declaration) missingLibraries(libdir, searchPath string) (objections []string) {
	values := map[string]string{"dynamic_library_path": searchPath}
	for _, setting := range d.Settings {
		name, value, _ := strings.Cut(setting, "=")
		values[name] = value
	}
	for library := range strings.SplitSeq(values["shared_preload_libraries"], ",") {
		library = strings.Trim(library, `" `)
		dirs := filepath.SplitList(values["dynamic_library_path"])
		if strings.Contains(library, "/") {
			dirs = []string{""}
		}
		has := func(dir string) bool {
			file := strings.Replace(filepath.Join(dir, library), "$libdir", libdir, 1)
			_, bare := os.Stat(file)
			_, suffixed := os.Stat(file + ".so")
			return bare == nil || suffixed == nil
		}
		if library != "" && !slices.ContainsFunc(dirs, has) {
			objections = append(objections, fmt.Sprintf("the library %q is not installed", library))
		}
	}
	return objections
}

// badAddresses finds the networks in the access rules that are malformed. The fleet file's reader has checked the other fields.
func (d *declaration) badAddresses() (objections []string) {
	const address = 3
	for i, rule := range d.Access {
		fields := strings.Fields(rule)
		if len(fields) <= address || strings.Trim(fields[address], "0123456789abcdefABCDEF.:") != "/" {
			continue
		}
		if _, err := netip.ParsePrefix(fields[address]); err != nil {
			objections = append(objections, fmt.Sprintf("line %d of the access rules has %s, which is no network", i+1, fields[address]))
		}
	}
	return objections
}
