package config

import (
	"fmt"
	"net"
	"strings"
)

// JoinScope parses JoinsFrom. A domain covers its own name and every name below it.
func (c Cell) JoinScope() (networks []*net.IPNet, domains []string) {
	for _, place := range c.JoinsFrom {
		if _, network, err := net.ParseCIDR(place); err == nil {
			networks = append(networks, network)
		} else {
			domains = append(domains, strings.ToLower(place))
		}
	}
	return networks, domains
}

// CheckTakesJoins refuses a cell that has not asked for joins. The name "" stands for any cell.
func (c *Config) CheckTakesJoins(name string) error {
	for _, cell := range c.Cells {
		if len(cell.JoinsFrom) > 0 && (name == "" || name == cell.Name) {
			return nil
		}
	}
	which := "cell " + name + " takes no joins"
	if name == "" {
		which = "no cell takes joins"
	}
	return fmt.Errorf("%s: name a cell's networks under joins-from in cellmend.yaml, run `cellmend init --bundles`, copy its agents' bundles, and run `cellmend publish`", which)
}

func (k *checker) joinsFrom(path string, cell Cell) {
	for i, place := range cell.JoinsFrom {
		_, _, notNetwork := net.ParseCIDR(place)
		if notNetwork != nil && (!isMachine(place) || net.ParseIP(place) != nil || strings.HasSuffix(place, ".") || strings.HasSuffix(strings.ToLower("."+place), ".invalid")) {
			k.fail(fmt.Sprintf("%s.joins-from[%d]", path, i), "%.80q is neither a network, such as 10.0.1.0/24, nor a domain, such as hosts.example", place)
		}
	}
}
