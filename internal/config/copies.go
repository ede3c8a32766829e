package config

import (
	"fmt"
	"regexp"

	"github.com/dustin/go-humanize"
	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
)

// CopyLimits bound the bytes a second that whole copies and rewinds send over the network. Zero is no limit.
type CopyLimits struct {
	// Host bounds what one host's replicas give and take together.
	Host Rate `yaml:"host,omitempty"`
	// BetweenCells bounds what goes from any one cell to any other.
	BetweenCells Rate `yaml:"between-cells,omitempty"`
	// Pairs take the place of BetweenCells for the cells that they name.
	Pairs []PairLimit `yaml:"pairs,omitempty"`
}

// PairLimit bounds each direction between two cells.
type PairLimit struct {
	Cells []string `yaml:"cells"`
	Limit Rate     `yaml:"limit"`
}

// Between returns the limit from one cell to another.
func (l CopyLimits) Between(from, to string) Rate {
	if from == to {
		return 0
	}
	for _, p := range l.Pairs {
		if p.joins(from, to) {
			return p.Limit
		}
	}
	return l.BetweenCells
}

func (p PairLimit) joins(a, b string) bool {
	return p.Cells[0] == a && p.Cells[1] == b || p.Cells[0] == b && p.Cells[1] == a
}

func (k *checker) copyLimits(c *Config) {
	for i, p := range c.CopyLimits.Pairs {
		path := fmt.Sprintf("copy-limits.pairs[%d]", i)
		if len(p.Cells) != 2 || p.Cells[0] == p.Cells[1] || p.Limit == 0 {
			k.fail(path, "a pair needs two different cells and a limit, as in {cells: [a, b], limit: 50MB/s}")
			return
		}
		for _, name := range p.Cells {
			if _, err := c.Cell(name); err != nil {
				k.fail(path+".cells", "%v", err)
			}
		}
		if earlier := (CopyLimits{Pairs: c.CopyLimits.Pairs[:i]}); earlier.Between(p.Cells[0], p.Cells[1]) != 0 {
			k.fail(path, "the cells %s and %s have a limit already", p.Cells[0], p.Cells[1])
		}
	}
}

// Rate is a number of bytes a second.
type Rate uint64

// leastRate catches a number whose unit was left out.
const leastRate = 1e6

// MarshalYAML implements yaml.InterfaceMarshaler.
func (r Rate) MarshalYAML() (any, error) { return fmt.Sprintf("%dB/s", r), nil }

// UnmarshalYAML implements yaml.NodeUnmarshaler. It refuses "Mb", which may mean bits, and a comma, which may be a decimal point.
func (r *Rate) UnmarshalYAML(node ast.Node) error {
	text, err := scalar(node)
	if err != nil {
		return err
	}
	bytes, err := humanize.ParseBytes(regexp.MustCompile(`(?i)/s$`).ReplaceAllString(text, ""))
	if err != nil || bytes < leastRate || regexp.MustCompile(`,|[KMGT]i?b`).MatchString(node.GetToken().Value) {
		message := fmt.Sprintf("%q is not a rate in bytes, such as 50MB/s or 1GiB/s, of at least 1MB/s: for no limit, leave the key out", text)
		return &yaml.SyntaxError{Message: message, Token: node.GetToken()}
	}
	*r = Rate(bytes)
	return nil
}
