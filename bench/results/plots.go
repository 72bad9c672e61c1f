package main

import (
	"fmt"
	"image/color"
	"os"
	"path/filepath"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"

	"github.com/ebbgate/ebbgate/internal/lab/score"
)

// palette is Okabe and Ito's, which the colour-blind can tell apart.
var palette = []color.RGBA{
	{0, 114, 178, 255}, {120, 120, 120, 255}, {0, 158, 115, 255}, {230, 159, 0, 255}, {204, 121, 167, 255}, {213, 94, 0, 255},
}

// savePlot draws a line for each policy.
func (b *bench) savePlot(name, xLabel, yLabel string, xTicks []float64, policies []string, lines []plotter.XYs) error {
	p := plot.New()
	p.X.Label.Text, p.Y.Label.Text = xLabel, yLabel
	p.X.Tick.Marker = ticks(xTicks...)
	p.Y.Tick.Marker = ticks(0, 500, 1000, 1500, 2000, 2500)
	for _, style := range []*text.Style{&p.X.Label.TextStyle, &p.Y.Label.TextStyle, &p.X.Tick.Label, &p.Y.Tick.Label, &p.Legend.TextStyle} {
		style.Font.Variant = "Sans"
	}
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{230}, color.Gray{230}
	p.Add(grid)
	for i, points := range lines {
		line, err := plotter.NewLine(points)
		if err != nil {
			return err
		}
		line.Color, line.Width = palette[i], vg.Points(1.3)
		switch i {
		case 0:
			line.Width = vg.Points(2.6)
		case 1:
			line.Dashes = []vg.Length{4, 3}
		}
		p.Add(line)
		p.Legend.Add(policies[i], line)
	}
	p.Y.Min, p.Legend.Top = min(p.Y.Min, 0), true
	p.X.Max += 0.3 * (p.X.Max - p.X.Min) // room for the legend
	dir := filepath.Join(b.dir, "plots")
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	return p.Save(21*vg.Centimeter, 10*vg.Centimeter, filepath.Join(dir, name+".png"))
}

func ticks(values ...float64) (marks plot.ConstantTicks) {
	for _, value := range values {
		marks = append(marks, plot.Tick{Value: value, Label: fmt.Sprint(value)})
	}
	return marks
}

// plotCuts draws the first minute of each policy's cut, at Larkspur's size.
func (b *bench) plotCuts(reports map[string]*score.Report, scale float64) error {
	lines := make([]plotter.XYs, len(plotted))
	for i, policy := range plotted {
		r := reports[policy]
		c := r.Commands[0]
		for second := -3; second < 60; second++ {
			lines[i] = append(lines[i], plotter.XY{X: float64(second) + 0.5, Y: (c.BaselineKW - r.PowerKW[int(c.AtS)+second]) / scale})
		}
	}
	return b.savePlot("cut", "Seconds after a command for 1,200 kW", "Cut, kW", []float64{0, 5, 10, 20, 30, 40, 50, 60}, plotted, lines)
}
