package virtual_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

// spell is a time in which the key of one rank sends steadily.
type spell struct {
	rank              int
	perS, fromS, forS float64
	answers           scenario.Burst
}

func throughout(answers scenario.Burst, perS ...float64) (spells []spell) {
	for rank, rate := range perS {
		if rate > 0 {
			spells = append(spells, spell{rank, rate, 0.01 * float64(rank), sharedS - 1, answers})
		}
	}
	return spells
}

func about(tokens float64) scenario.Burst {
	return scenario.Burst{OutputTokens: scenario.Lognormal{Mean: tokens, Sigma: 0.5, Max: 1024}}
}

func capped(answers scenario.Burst) scenario.Burst {
	answers.MaxTokens = 1024
	return answers
}

func inSpurts(answers scenario.Burst, perS float64) (spells []spell) {
	for fromS := 0.0; fromS < sharedS-3; fromS += 6 {
		spells = append(spells, spell{0, perS, fromS, 2, answers})
	}
	return spells
}

type priorityLoad struct {
	name                    string
	instances, promptTokens int
	spells                  []spell
}

// drawnLoads are loads that no design was tuned on.
func drawnLoads() (loads []priorityLoad) {
	random := rand.New(rand.NewPCG(7, 7))
	for at := range 36 {
		instances, tokens := 2+random.IntN(7), 200+random.IntN(800)
		capacity := 7000 * float64(instances) / float64(tokens)
		low, lengths := exactly(tokens), "wave"
		if at%2 == 1 {
			low, lengths = capped(about(float64(tokens))), "mixed"
		}
		high := low
		if random.IntN(2) == 0 {
			high = capped(about(float64(tokens)))
		}
		share := 0.02 * math.Pow(30, random.Float64())
		spells := throughout(low, 0, (1+2*random.Float64())*capacity)
		pattern := []string{"steady", "spurts", "late"}[at%3]
		switch pattern {
		case "steady":
			spells = append(spells, throughout(high, share*capacity)...)
		case "spurts":
			spells = append(spells, inSpurts(high, 3*share*capacity)...)
		default:
			spells = append(spells, spell{0, share * capacity, 20, 39, high})
		}
		loads = append(loads, priorityLoad{fmt.Sprintf("drawn%02d-%s-%s-%.2f", at, lengths, pattern, share), instances, 20 + random.IntN(300), spells})
	}
	return loads
}

// TestComparePriorities prints a line for each load and seed: the highest key's requests, each key's refusals, and the run's totals.
func TestComparePriorities(t *testing.T) {
	for _, c := range append(drawnLoads(), []priorityLoad{
		{"steps", 6, 600, throughout(about(400), 25, 150)},
		{"memory", 6, 12000, throughout(about(900), 2, 12)},
		{"wave400", 6, 20, throughout(exactly(400), 17, 35, 318)},
		{"wave900", 6, 20, throughout(exactly(900), 8, 16, 144)},
		{"wave900x4", 4, 20, throughout(exactly(900), 5, 10, 96)},
		{"wave700", 6, 300, throughout(exactly(700), 8, 16, 144)},
		{"nocap", 6, 20, throughout(scenario.Burst{OutputTokens: scenario.Lognormal{Mean: 400}}, 17, 35, 318)},
		{"small", 6, 100, throughout(exactly(600), 2, 200)},
		{"large", 6, 100, throughout(exactly(600), 25, 200)},
		{"spurts", 6, 100, append(throughout(exactly(600), 0, 200), inSpurts(exactly(600), 30)...)},
		{"latewave", 6, 100, append(throughout(exactly(600), 0, 200), spell{0, 10, 20, 39, exactly(600)})},
		{"latemixed", 6, 600, append(throughout(about(400), 0, 150), spell{0, 10, 20, 39, about(400)})},
		{"chat", 6, 100, append(throughout(exactly(900), 0, 144), spell{0, 20, 0, 59, about(150)})},
		{"trickle2", 6, 20, throughout(capped(about(600)), 1, 200)},
		{"near95", 6, 20, throughout(capped(about(600)), 1, 66)},
		{"near100", 6, 20, throughout(capped(about(600)), 1, 70)},
		{"batch", 6, 100, append(throughout(exactly(900), 0, 144), spell{0, 18, 2, 1.5, exactly(900)}, spell{0, 1.5, 4, 55, exactly(10)})},
	}...) {
		t.Run(c.name, func(t *testing.T) {
			for seed := range strings.FieldsSeq(os.Getenv("SEEDS")) {
				s := load(t, "overload", float64(c.instances)/1000)
				s.Seed, _ = strconv.ParseUint(seed, 10, 64)
				s.DurationS, s.Traffic.Rate, s.Traffic.Classes = sharedS, 1, &scenario.Classes{Small: 1}
				counts, ranks, high := &admissions{promptTokens: c.promptTokens}, map[string]uint8{}, 0
				for _, spell := range c.spells {
					burst := spell.answers
					burst.Requests, burst.OverS, burst.Class = int(spell.perS*spell.forS), spell.forS, new(larkspur.ClassLarge)
					burst.Key, burst.PromptTokens.Mean = fmt.Sprint("key-", spell.rank), float64(c.promptTokens+spell.rank)
					ranks[burst.Key] = uint8(spell.rank)
					if spell.rank == 0 {
						high += burst.Requests
					}
					s.Events = append(s.Events, scenario.Event{AtS: spell.fromS, Burst: &burst})
				}
				slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
				report, err := virtual.Run(t.Context(), s, virtual.Options{Ranks: ranks, Sink: counts})
				require.NoError(t, err)
				all := report.Requests
				fmt.Println("ROW", c.name, seed, high, counts.everRefused[0], counts.everRefused[1], all.Completed, all.RefusedNeedlessly, all.Late)
			}
		})
	}
}
