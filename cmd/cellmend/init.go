package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/plan"
)

type initOptions struct {
	dir, fleet, bundles string
	cells, revoke       []string
	renew, json         bool
}

type initReport struct {
	Config  string   `json:"config"`
	Created bool     `json:"created"`
	Issued  []string `json:"issued"`
	Bundles int      `json:"bundles"`
	// Withdrawn names the holders whose keys were taken out of some machine's earlier bundle.
	Withdrawn []string `json:"withdrawn,omitempty"`
	// Unlisted names the operators who are not in the configuration, and whose certificates still work.
	Unlisted []string `json:"unlisted_operators,omitempty"`
}

func initCommand() *cobra.Command {
	var opts initOptions
	command := &cobra.Command{
		Use:   "init [--dir DIR] [--cell NAME=MACHINE,...]...",
		Short: "Write a fleet's configuration and certificates",
		Long: `Write a fleet's configuration, a first fleet file, its authority, certificates and secrets.
With no --cell, the fleet is three cells on this machine's loopback addresses.

If the directory has a cellmend.yaml already, that is kept, and only what it lacks is made. A password
that has gone missing is not made again, since the databases have the old one.
Run init again after adding a machine or an operator, and to renew certificates near their end.
--revoke lists every certificate that a holder has had in certs/ca.crl, and issues it a new one
if it is still in the configuration.`,
		Example: `  cellmend init --dir fleet --fleet shop --bundles fleet/machines \
    --cell a=10.0.1.1,10.0.1.2,10.0.1.3 --cell b=10.0.2.1,10.0.2.2,10.0.2.3 --cell c=10.0.3.1,10.0.3.2,10.0.3.3`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := opts.run(command.Flags().Changed("fleet"))
			if err != nil {
				return err
			}
			out := command.OutOrStdout()
			if opts.json {
				return program.PrintJSON(out, report)
			}
			verb := map[bool]string{true: "Wrote", false: "Kept"}[report.Created]
			fmt.Fprintf(out, "%s %s, and issued %d certificates.\n", verb, report.Config, len(report.Issued))
			if len(opts.revoke) > 0 {
				fmt.Fprintf(out, "Revoked the earlier certificates of %s. That holds wherever ca.crl is copied.\n", strings.Join(opts.revoke, ", "))
			}
			if report.Bundles > 0 {
				fmt.Fprintf(out, "Copy each of the %d directories in %s to its machine's /etc/cellmend.\n", report.Bundles, opts.bundles)
			}
			if len(report.Withdrawn) > 0 {
				fmt.Fprintf(out, "Took keys out of bundles that no longer need them. If those bundles were copied out, then once the move is done, run init with --revoke %s\n", strings.Join(report.Withdrawn, ","))
			}
			if len(report.Unlisted) > 0 {
				fmt.Fprintf(out, "Some operators' certificates still work, though they are not listed. To end that, run init with --revoke %s\n",
					strings.Join(report.Unlisted, ","))
			}
			if report.Created {
				fmt.Fprintf(out, "Start the stores, hosts and agents, then: cellmend apply --config %s %s\n", report.Config, filepath.Join(opts.dir, "shards.yaml"))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&opts.dir, "dir", ".", "the `directory` of cellmend.yaml")
	flags.StringVar(&opts.fleet, "fleet", "main", "the fleet's `name`")
	flags.StringArrayVar(&opts.cells, "cell", nil, "a cell and its machines' addresses or names, as `NAME=MACHINE,...`")
	flags.StringVar(&opts.bundles, "bundles", "", "also write, in this `directory`, the files that each machine needs")
	flags.BoolVar(&opts.renew, "renew", false, "issue every certificate anew")
	flags.StringSliceVar(&opts.revoke, "revoke", nil, "revoke the certificates of the holders with these `names`")
	flags.BoolVar(&opts.json, "json", false, "print JSON")
	return command
}

func (o initOptions) run(named bool) (initReport, error) {
	report := initReport{Config: filepath.Join(o.dir, "cellmend.yaml")}
	_, err := os.Stat(report.Config)
	switch report.Created = errors.Is(err, fs.ErrNotExist); {
	case report.Created && len(o.revoke) > 0:
		return report, fmt.Errorf("%s does not exist, so nothing was revoked: give the fleet's directory as --dir", report.Config)
	case report.Created:
		if err := o.create(report.Config); err != nil {
			return report, err
		}
	case len(o.cells) > 0 || named:
		return report, fmt.Errorf("%s exists already: edit it, and run init with no --cell or --fleet", report.Config)
	}
	cfg, err := config.Load(report.Config)
	if err != nil {
		return report, err
	}
	if err := o.revokeIn(cfg); err != nil {
		return report, err
	}
	issued, err := plan.Provision(cfg, o.renew)
	report.Unlisted = pki.UnlistedOperators(cfg)
	if report.Issued = append([]string{}, issued...); err == nil && o.bundles != "" {
		report.Bundles, report.Withdrawn, err = plan.WriteBundles(cfg, report.Config, o.bundles)
	}
	return report, err
}

func (o initOptions) revokeIn(cfg *config.Config) error {
	if len(o.revoke) == 0 {
		return nil
	}
	for i, name := range o.revoke {
		o.revoke[i] = strings.ToLower(name)
		if err := config.CheckName(o.revoke[i]); err != nil {
			return fmt.Errorf("--revoke: %w", err)
		}
	}
	if err := pki.CheckFleet(cfg); err != nil {
		return err
	}
	authority, err := pki.OpenAuthority(cfg.Certs, cfg.Fleet)
	if err != nil {
		return err
	}
	return authority.Revoke(o.revoke)
}

func (o initOptions) create(path string) error {
	if len(o.cells) == 0 {
		o.cells = []string{"a=127.0.1.1", "b=127.0.2.1", "c=127.0.3.1"}
	}
	var cells []plan.CellMachines
	for _, text := range o.cells {
		name, list, _ := strings.Cut(strings.ToLower(text), "=")
		machines := strings.Fields(strings.ReplaceAll(list, ",", " "))
		if len(machines) == 0 {
			return fmt.Errorf("--cell %q names no machine: write it as a=10.0.1.1,10.0.1.2", text)
		}
		cells = append(cells, plan.CellMachines{Name: strings.TrimSpace(name), Machines: machines})
	}
	cfg := plan.Arrange(strings.ToLower(o.fleet), cells)
	if err := plan.Create(cfg, path); err != nil {
		return err
	}
	sample := filepath.Join(o.dir, "shards.yaml")
	if _, err := os.Stat(sample); err == nil {
		return nil
	}
	return os.WriteFile(sample, []byte(plan.SampleFile(cfg)), 0o644)
}
