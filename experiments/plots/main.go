// Command plots draws the results of one bench, or of several, as SVG files.
//
//	experiments/run plots -out docs results-*
package main

import (
	"errors"
	"flag"
	"fmt"
	"image/color"
	"log"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"cellmend/internal/lab/bench"
)

const width = 640 * vg.Length(1)

// chart is a plot and the height that it needs.
type chart struct {
	*plot.Plot
	height vg.Length
}

// save names the fonts with the same widths as the one that the plot was laid out in.
func (c chart) save(path string) error {
	const margin = 8
	canvas := vgsvg.New(width, c.height+2*margin)
	whole := draw.New(canvas)
	whole.SetColor(color.White)
	whole.Fill(whole.Path())
	c.Draw(draw.Crop(whole, margin, -2*margin, margin, -margin))
	var svg strings.Builder
	if _, err := canvas.WriteTo(&svg); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(strings.ReplaceAll(svg.String(), "Liberation Sans", "Liberation Sans,Arial,Helvetica,sans-serif")), 0o644)
}

func main() {
	out := flag.String("out", ".", "the `directory` for the plots")
	size := flag.String("size", "one-machine", "the size whose results to draw")
	flag.Parse()
	if log.SetFlags(0); flag.NArg() == 0 {
		log.Fatal("usage: plots [-out DIR] [-size SIZE] RESULTS...")
	}
	if err := run(*out, *size, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(out, size string, dirs []string) error {
	results, err := bench.Load(dirs...)
	if err != nil {
		return err
	}
	if results = slices.DeleteFunc(results, func(r bench.Result) bool { return r.Size != size }); len(results) == 0 {
		return fmt.Errorf("there is no result at the %s size: give -size", size)
	}
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	rows, controllers := bench.Rows(results), append([]string{bench.Product}, bench.Baselines(results)...)
	const repair, outage = "labels.killed.repairs.p99_ms", "labels.killed.outages.p99_ms"
	for _, f := range []struct {
		name string
		draw func() (chart, error)
	}{
		{"goals", func() (chart, error) { return shares(rows) }},
		{"baseline", func() (chart, error) { return versus(rows, controllers) }},
		{"repair", func() (chart, error) {
			return tail(rows, controllers, "global-outage", repair, "A wrong setting, with the global store killed: the share not yet healthy after so many ms")
		}},
		{"outage", func() (chart, error) {
			return tail(rows, controllers, "failover", outage, "A killed primary: the share of shards with no write acknowledged after so many ms")
		}},
	} {
		path := filepath.Join(out, f.name+".svg")
		c, err := f.draw()
		if errors.Is(err, errNoData) {
			log.Printf("%s is not drawn: %v", path, err)
			continue
		}
		if err = errors.Join(err, os.MkdirAll(out, 0o755)); err != nil {
			return err
		}
		if err := c.save(path); err != nil {
			return err
		}
		fmt.Println(path)
	}
	return nil
}

var errNoData = errors.New("the results have nothing for it")

// shade is the colour of the nth controller.
func shade(n int) color.Color {
	shades := []color.RGBA{{0, 114, 178, 255}, {213, 94, 0, 255}, {204, 121, 167, 255}}
	return shades[n%len(shades)]
}

// logPlot returns a plot with a grid and a logarithmic X axis. The title says what
// the axes are, since the library leaves wide margins for the label of such an axis.
func logPlot(title string) *plot.Plot {
	p := plot.New()
	p.X.Scale, p.X.Tick.Marker, p.Title.Text = plot.LogScale{}, decades(""), title
	p.X.Tick.Label.Font.Size, p.Y.Tick.Label.Font.Size, p.Legend.TextStyle.Font.Size = 9, 9, 10
	p.Title.TextStyle.Font.Size, p.Title.Padding = 11, 8
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{Y: 215}, color.Gray{Y: 235}
	p.Add(grid)
	p.Legend.Top, p.Legend.Padding = true, 3
	return p
}

// decades ticks each power of ten, and writes it out with a unit.
func decades(unit string) plot.Ticker {
	return plot.TickerFunc(func(least, most float64) (ticks []plot.Tick) {
		for power := int(math.Ceil(math.Log10(least))); math.Pow10(power) <= most; power++ {
			ticks = append(ticks, plot.Tick{Value: math.Pow10(power), Label: humanize.Commaf(math.Pow10(power)) + unit})
		}
		return ticks
	})
}

// markGoal draws a dashed line from the bottom of a finished plot to its top.
func markGoal(p *plot.Plot, x float64) (*plotter.Line, error) {
	line, err := plotter.NewLine(plotter.XYs{{X: x, Y: p.Y.Min}, {X: x, Y: p.Y.Max}})
	if err == nil {
		line.Dashes = []vg.Length{4, 3}
		p.Add(line)
	}
	return line, err
}
