package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kiwave/kvgate/internal/bench/htmlreport"
	"github.com/kiwave/kvgate/internal/bench/report"
)

// These values of --output select the format of stdout, as they do for kvgate. Any other value is a path.
const (
	formatText = "text"
	formatJSON = "json"
)

// reportFlags are the files that receive the report of a run.
type reportFlags struct {
	output string
	plots  plotFlags
}

func (f *reportFlags) registerFlags(flags *pflag.FlagSet) {
	flags.StringVarP(&f.output, "output", "o", formatText, "`file` for the JSON report, or json to print it in place of the text summary")
	f.plots.registerFlags(flags)
}

// getReportPath returns "" if --output names a format.
func (f *reportFlags) getReportPath() string {
	if f.output == formatText || f.output == formatJSON {
		return ""
	}
	return f.output
}

func (f *reportFlags) checkPaths() error {
	if f.output == formatJSON {
		return f.plots.checkPaths(os.Stdout.Name())
	}
	reportPath := f.getReportPath()
	return errors.Join(checkWritable("--output", reportPath), f.plots.checkPaths(reportPath))
}

// writeReport does nothing if result is nil.
func (f *reportFlags) writeReport(summary io.Writer, result report.Report) (err error) {
	if result == nil {
		return nil
	}
	result.GetCommon().Summary = result.ListRows()
	if f.output == formatJSON {
		return errors.Join(f.plots.plotResult(result), json.NewEncoder(summary).Encode(result))
	}
	if path := f.getReportPath(); path != "" {
		err = report.WriteJSON(path, result)
	}
	if file, isFile := summary.(*os.File); isFile && f.writesTo(file.Name()) {
		summary = io.Discard
	}
	return errors.Join(err, f.plots.plotResult(result), report.WriteSummary(summary, result))
}

// writesTo reports whether path receives the JSON report or a plot.
func (f *reportFlags) writesTo(path string) bool {
	return isSameFile(path, f.getReportPath()) || isSameFile(path, f.plots.htmlPath) || isSameFile(path, f.plots.svgPath)
}

// plotFlags are the files that receive the plots of one or more reports.
type plotFlags struct{ htmlPath, svgPath string }

func (f *plotFlags) registerFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.htmlPath, "html", "", "file for a self-contained HTML report with plots")
	flags.StringVar(&f.svgPath, "svg", "", "file for the plots as one SVG picture")
}

// checkPaths refuses an output that is not writable or that would overwrite one of reportPaths.
func (f *plotFlags) checkPaths(reportPaths ...string) error {
	for _, path := range reportPaths {
		if isSameFile(path, f.htmlPath) || isSameFile(path, f.svgPath) {
			return newUsageError("--html or --svg would overwrite the JSON report %s", path)
		}
	}
	if isSameFile(f.htmlPath, f.svgPath) {
		return newUsageError("--html and --svg both name %s", f.htmlPath)
	}
	return errors.Join(checkWritable("--html", f.htmlPath), checkWritable("--svg", f.svgPath))
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return (firstPath != "" && firstPath == secondPath) || (firstErr == nil && secondErr == nil && os.SameFile(first, second))
}

func (f *plotFlags) writePlots(arms []htmlreport.Arm) error {
	return errors.Join(writePlot(f.htmlPath, htmlreport.WriteHTML, arms), writePlot(f.svgPath, htmlreport.WriteSVG, arms))
}

func writePlot(path string, write func(io.Writer, []htmlreport.Arm) error, arms []htmlreport.Arm) error {
	if path == "" {
		return nil
	}
	var content bytes.Buffer
	if err := write(&content, arms); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}

// plotResult goes through JSON, so that a run and a saved report are drawn alike.
func (f *plotFlags) plotResult(result report.Report) error {
	if *f == (plotFlags{}) {
		return nil
	}
	content, err := json.Marshal(result)
	if err != nil {
		return err
	}
	arm, err := htmlreport.ReadArm(bytes.NewReader(content))
	if err != nil {
		return err
	}
	return f.writePlots([]htmlreport.Arm{arm})
}

func newReportCommand() *cobra.Command {
	var plots plotFlags
	command := &cobra.Command{
		Use:     "report <JSON report>...",
		Short:   "Plot saved reports side by side",
		Example: "  kvbench report burst.json burst-lifo.json --html report.html --svg burst.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			if err := plots.checkPaths(paths...); err != nil {
				return err
			}
			var arms []htmlreport.Arm
			for _, path := range paths {
				arm, err := readArm(path)
				if err != nil {
					return fmt.Errorf("report %s: %w", path, err)
				}
				arms = append(arms, arm)
			}
			return plots.writePlots(arms)
		},
	}
	plots.registerFlags(command.Flags())
	command.MarkFlagsOneRequired("html", "svg")
	return command
}

func readArm(path string) (htmlreport.Arm, error) {
	file, err := os.Open(path)
	if err != nil {
		return htmlreport.Arm{}, err
	}
	defer file.Close()
	return htmlreport.ReadArm(file)
}
