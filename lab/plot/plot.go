// Package plot draws line charts as SVG.
package plot

import (
	"fmt"
	"html"
	"math"
)

// A Chart is lines over axes that start at zero.
type Chart struct {
	Title, X, Y string
	XLabel      func(x float64) string // optional: spells the ticks
	Lines       []Line
}

// A Line has a gap where a point is NaN, and a cross at the top where it is infinite.
type Line struct {
	Name   string
	Points []Point
}

// A Point is in the axes' units.
type Point struct{ X, Y float64 }

// The picture, and the plotted area within it.
const (
	width, height            = 720, 380
	left, right, top, bottom = 64, 610, 44, 326
)

var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00"}

// An axis runs from zero to a round number.
type axis struct{ step, end float64 }

func newAxis(most float64) axis {
	if most <= 0 {
		most = 1
	}
	step := math.Pow(10, math.Floor(math.Log10(most/8)))
	for _, factor := range []float64{2, 2.5, 2} {
		if most/step > 8 {
			step *= factor
		}
	}
	return axis{step, step * math.Ceil(most/step)}
}

func (a axis) ticks(yield func(float64) bool) {
	for i := 0.0; i*a.step < a.end+a.step/2 && yield(i*a.step); i++ {
	}
}

type canvas struct {
	svg  []byte
	x, y axis
}

func (c *canvas) printf(format string, args ...any) { c.svg = fmt.Appendf(c.svg, format+"\n", args...) }
func (c *canvas) px(x float64) float64              { return left + x/c.x.end*(right-left) }
func (c *canvas) py(y float64) float64              { return bottom - y/c.y.end*(bottom-top) }

func (c *canvas) text(x, y float64, anchor, colour, text string) {
	c.printf(`<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`, x, y, anchor, colour, html.EscapeString(text))
}

// SVG draws the chart.
func (chart Chart) SVG() []byte {
	var most Point
	for _, line := range chart.Lines {
		for _, p := range line.Points {
			most.X = max(most.X, p.X)
			if p.Y > most.Y && !math.IsInf(p.Y, 0) {
				most.Y = p.Y
			}
		}
	}
	c := &canvas{x: newAxis(most.X), y: newAxis(most.Y)}
	c.printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`, width, height)
	c.printf(`<rect width="100%%" height="100%%" fill="white"/>`)
	c.frame(chart)
	for i, line := range chart.Lines {
		colour := colours[i%len(colours)]
		c.line(line, colour)
		c.text(right+12, float64(top+12+18*i), "start", colour, line.Name)
	}
	c.printf("</svg>")
	return c.svg
}

func (c *canvas) frame(chart Chart) {
	plain := func(v float64) string { return fmt.Sprintf("%.6g", v) }
	if chart.XLabel == nil {
		chart.XLabel = plain
	}
	c.text(width/2, 20, "middle", "black", chart.Title)
	c.text((left+right)/2, bottom+40, "middle", "#444", chart.X)
	c.text(left-8, top-16, "end", "#444", chart.Y)
	for y := range c.y.ticks {
		c.printf(`<path d="M%d %.1fH%d" stroke="#ddd"/>`, left, c.py(y), right)
		c.text(left-8, c.py(y)+4, "end", "#444", plain(y))
	}
	for x := range c.x.ticks {
		c.printf(`<path d="M%.1f %dv5" stroke="#888"/>`, c.px(x), bottom)
		c.text(c.px(x), bottom+20, "middle", "#444", chart.XLabel(x))
	}
}

func (c *canvas) line(line Line, colour string) {
	var path []byte
	pen := 'M'
	for _, p := range line.Points {
		if math.IsInf(p.Y, 0) {
			c.text(c.px(p.X), top-2, "middle", colour, "×")
		}
		if math.IsInf(p.Y, 0) || math.IsNaN(p.Y) {
			pen = 'M'
			continue
		}
		path, pen = fmt.Appendf(path, "%c%.1f %.1f", pen, c.px(p.X), c.py(p.Y)), 'L'
	}
	c.printf(`<path d="%s" fill="none" stroke="%s" stroke-width="1.5"/>`, path, colour)
}
