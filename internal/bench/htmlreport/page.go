package htmlreport

import (
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/internal/bench/report"
)

// svgColumnCount is the number of arms in each row of a picture.
const svgColumnCount = 2

func formatPicture(arms []Arm, shared axes) string {
	var picture strings.Builder
	width := armWidth * min(len(arms), svgColumnCount)
	height := shared.getArmHeight() * ((len(arms) + svgColumnCount - 1) / svgColumnCount)
	fmt.Fprintf(&picture, `<svg xmlns="http://www.w3.org/2000/svg" role="img" width="%d" height="%d" viewBox="0 0 %[1]d %[2]d" `+
		`font-family="Helvetica, Arial, sans-serif" font-size="11" fill="%s">`+"\n"+`<rect width="100%%" height="100%%" fill="#fff"/>`+"\n", width, height, colorMuted)
	for index := range arms {
		fmt.Fprintf(&picture, "<g transform=\"translate(%d %d)\">\n%s</g>\n",
			armWidth*(index%svgColumnCount), shared.getArmHeight()*(index/svgColumnCount), drawArm(&arms[index], shared))
	}
	return picture.String() + "</svg>\n"
}

// WriteSVG draws arms side by side as one picture.
func WriteSVG(output io.Writer, arms []Arm) error {
	_, err := io.WriteString(output, formatPicture(arms, newAxes(arms)))
	return err
}

var pageTemplate = template.Must(template.New("page").Parse(`<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>kvbench report</title>
<style>
body { font: 14px/1.5 Helvetica, Arial, sans-serif; color: #1f2328; background: #fff; max-width: 1020px; margin: 24px auto; padding: 0 12px }
table { border-collapse: collapse; margin-bottom: 16px; font-variant-numeric: tabular-nums }
th, td { padding: 4px 10px; border-bottom: 1px solid #d8dee4; text-align: right }
th:first-child, td:first-child, th:last-child, td:last-child { text-align: left; overflow-wrap: anywhere }
svg { max-width: 100%; height: auto }
p { color: #656d76 }
</style>
</head>
<body>
<h1>kvbench report</h1>
<table>
<tr><th>run</th>{{range .Labels}}<th>{{.}}</th>{{end}}<th>notes</th></tr>
{{range .Rows}}<tr>{{range .}}<td>{{.}}</td>{{end}}</tr>
{{end}}</table>
<p>An action counts at its scheduled arrival, and is infinitely slow unless it succeeds. The burst or fault is shaded.
A heat map has one row per gateway or group of gateways, ordered by their load after the burst.</p>
{{range .Sections}}{{.Picture}}{{with .Summary}}<table>
{{range .}}<tr><th scope="row">{{.Label}}</th><td>{{.Value}}</td></tr>
{{end}}</table>
{{end}}{{end}}
</body>
</html>
`))

// WriteHTML writes a page with a table of figures and the plots of each arm.
func WriteHTML(output io.Writer, arms []Arm) error {
	type section struct {
		Picture template.HTML
		Summary []report.Row
	}
	var page struct {
		Labels   []string
		Rows     [][]string
		Sections []section
	}
	for _, label := range []string{labelRecovery, labelRatio, labelGoodput, labelBaselineP99, labelAdmittedP99, labelActionP99, labelActionRate} {
		if slices.ContainsFunc(arms, func(arm Arm) bool { _, exists := arm.figures[label]; return exists }) {
			page.Labels = append(page.Labels, label)
		}
	}
	shared := newAxes(arms)
	for index, arm := range arms {
		row := []string{arm.title}
		for _, label := range page.Labels {
			cell := ""
			if value, exists := arm.figures[label]; exists {
				cell = value.String()
			}
			row = append(row, cell)
		}
		page.Rows = append(page.Rows, append(row, strings.Join(arm.notes, "; ")))
		page.Sections = append(page.Sections, section{template.HTML(formatPicture(arms[index:index+1], shared)), arm.summary}) //nolint:gosec // drawText escapes all text.
	}
	return pageTemplate.Execute(output, page)
}
