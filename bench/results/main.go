// Command results regenerates tables.md and its plots from
// virtual-time drills. Run it from the repository's root.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/study"
)

// A section makes the Markdown that goes between its two markers in the page.
type section func(context.Context, *bench) (string, error)

var sections = map[string]section{
	"reference": referenceSection,
	"rivals":    rivalsSection,
	"sweeps":    sweepsSection,
	"workloads": workloadsSection,
	"conditions": checksSection("conditions/engines-*", "conditions/meter-*",
		"conditions/p*", "conditions/overheads-*", "conditions/lingering-*",
		"requests/tool-calls", "requests/*-prompts", "requests/prefill-*"),
	"predictions": checksSection("predictions/*"),
	"commands":    checksSection("commands/[^t]*", "impossible-cut", "larkspur-tenfold"),
	"hold":        holdSection,
	"admission":   admissionSection,
	"faults":      faultsSection,
	"day":         daySection,
	"contract":    contractSection,
	"offers":      offersSection,
	"holds":       holdsSection,
	"bias":        biasSection,
	"upsets":      upsetsSection,
}

// splitSections can be split over machines with --shard.
var splitSections = []string{"day", "contract", "offers", "holds", "bias", "upsets"}

// bench is what the sections share.
type bench struct {
	*study.Lab
	// scale shrinks every run, for a quick look.
	scale float64
	dir   string

	// The rest is for splitSections.
	seed               uint64
	dayTable           string
	commands           int
	holdS              float64
	shard              shard
	keepDir, replayDir string
}

func main() {
	b := &bench{}
	only := pflag.StringSlice("only", slices.Sorted(maps.Keys(sections)), "the sections to regenerate")
	parallel := pflag.Int("parallel", runtime.GOMAXPROCS(0), "drills to run at once")
	pflag.Float64Var(&b.scale, "scale", 1, "shrink every run, for a quick look")
	pflag.StringVar(&b.dir, "dir", "bench/results", "the folder that holds tables.md")
	split := strings.Join(splitSections, ", ")
	pflag.Uint64Var(&b.seed, "seed", 101, "the first seed of "+split)
	pflag.StringVar(&b.dayTable, "day", "", "a table of a service's clients through a day; sections that need one are skipped without it")
	pflag.IntVar(&b.commands, "commands", 500, "how many commands the offers section gives")
	pflag.Float64Var(&b.holdS, "hold-s", 7200, "how long the holds section holds each command")
	pflag.Var(&b.shard, "shard", "play only this part of "+split+", into --keep; a run with no --shard then merges the parts")
	pflag.StringVar(&b.keepDir, "keep", "", "a folder of trials' results: those found are not played again, so empty it when the code changes")
	pflag.StringVar(&b.replayDir, "replays", "out/not-firm", "the folder for a scenario of each command that was not firm")
	pflag.Parse()
	// A drill makes much garbage and keeps little.
	debug.SetGCPercent(300)
	b.Lab = study.New(*parallel)
	if err := regenerate(b, *only); err != nil {
		log.Fatal(err)
	}
}

func (b *bench) validate(names []string) error {
	for _, name := range names {
		if sections[name] == nil {
			return fmt.Errorf("--only: there is no section %q", name)
		}
		if b.shard.count > 0 && !slices.Contains(splitSections, name) {
			return fmt.Errorf("--shard: the section %q cannot be split: name others with --only", name)
		}
	}
	switch {
	case b.shard.count > 0 && b.keepDir == "":
		return errors.New("--shard: needs --keep, for its results")
	case b.commands < 1 || b.holdS < 1 || b.seed < 1:
		return errors.New("--commands, --hold-s, --seed: must be 1 or more")
	}
	return nil
}

func regenerate(b *bench, names []string) error {
	if err := b.validate(names); err != nil {
		return err
	}
	var page sync.Mutex
	group, ctx := errgroup.WithContext(context.Background())
	for _, name := range names {
		group.Go(func() error {
			text, err := sections[name](ctx, b)
			if errors.Is(err, errNoDay) || errors.Is(err, errShardDone) {
				log.Printf("%s is left as it is: %v", name, err)
				return nil
			}
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			page.Lock()
			defer page.Unlock()
			log.Println("finished", name)
			return replaceSection(b.dir+"/tables.md", name, text)
		})
	}
	return group.Wait()
}

func replaceSection(path, name, text string) error {
	page, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	start, end := "<!-- "+name+" -->\n", "<!-- end -->"
	between := regexp.MustCompile("(?s)" + start + ".*?" + end)
	if !between.Match(page) {
		return fmt.Errorf("%s has no section marked %s", path, strings.TrimSpace(start))
	}
	return renameio.WriteFile(path, between.ReplaceAllLiteral(page, []byte(start+text+end)), 0o644)
}

// load reads one of the repository's scenarios at a share of its size.
func (b *bench) load(name string, share float64) (*scenario.Scenario, error) {
	s, err := scenario.Load("scenarios/" + name + ".yaml")
	if err != nil {
		return nil, err
	}
	return s.Scaled(share * b.scale)
}

// table is a Markdown table whose cells are separated by tabs.
type table struct{ strings.Builder }

func newTable(header string) *table {
	t := &table{}
	t.row("%s", header)
	t.row("%s", strings.Repeat("---\t", strings.Count(header, "\t"))+"---")
	return t
}

func (t *table) row(format string, args ...any) {
	fmt.Fprintf(t, "| %s |\n", strings.ReplaceAll(fmt.Sprintf(format, args...), "\t", " | "))
}
