package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

const holdS = 90

// workload is a trace in which each request has the names of its blocks.
type workload struct {
	name        string
	fleet       scenario.Fleet
	commandS    float64
	blockTokens int
	requests    []request
}

type request struct {
	traffic.Arrival
	blocks []uint64
}

// scenario writes the trace into dir, and returns a drill that replays it.
func (w *workload) scenario(dir string) (*scenario.Scenario, error) {
	var rows strings.Builder
	rows.WriteString("at_s,class,prompt_tokens,output_tokens,session,key,prompt_bytes\n")
	for _, r := range w.requests {
		size := cmp.Or(r.PromptBytes, traffic.BytesPerToken*r.PromptTokens)
		fmt.Fprintf(&rows, "%.4f,%s,%d,%d,%s,%s,%d\n", r.AtS, r.Class, r.PromptTokens, r.OutputTokens, r.Session, r.Key, size)
	}
	s := &scenario.Scenario{
		Name: w.name, Fleet: w.fleet, DurationS: w.commandS + holdS, Trace: filepath.Join(dir, w.name+".csv"),
		Engines: scenario.Engines{PrefixCache: true},
		Events:  []scenario.Event{{AtS: w.commandS, Curtail: &scenario.Command{CutKW: 1, ForS: holdS}}},
	}
	return s, errors.Join(os.WriteFile(s.Trace, []byte(rows.String()), 0o600), s.Complete())
}

func (w *workload) blocks(a traffic.Arrival) ([]uint64, int) {
	return w.requests[a.Index].blocks, w.blockTokens
}

// mix describes generated conversations.
type mix struct {
	// large instances serve them, with four times as many small ones.
	large                      int
	perS, turns, messageTokens float64
	// hotShare of the requests carry one of three keys, each with a long prefix of its own.
	hotShare float64
}

// chats makes conversations whose turns are 30 s apart.
func chats(name string, m mix, seed uint64) (*workload, error) {
	const hotKeys, hotBlocks = 3, 32
	fleet := scenario.Fleet{Large: m.large, Small: 4 * m.large, Routers: 40, Machines: m.large}
	w := &workload{name: name, fleet: fleet, commandS: 300, blockTokens: 64}
	if m.turns == 1 {
		w.commandS = 90
	}
	s := &scenario.Scenario{Seed: seed, Fleet: w.fleet, DurationS: w.commandS + holdS, Traffic: &scenario.Traffic{
		Rate: m.perS, Sessions: &scenario.Sessions{Turns: m.turns, GapS: 30},
		Mix: scenario.Mix{
			Classes:      &scenario.Classes{Large: 0.25, Small: 0.40, Flex: 0.35},
			PromptTokens: &scenario.Lognormal{Mean: m.messageTokens, Sigma: 0.8, Max: 8192},
			OutputTokens: &scenario.Lognormal{Mean: 500, Sigma: 0.5, Max: 1024},
		},
	}}
	if err := s.Complete(); err != nil {
		return nil, err
	}
	arrivals, err := traffic.Open(s)
	if err != nil {
		return nil, err
	}
	defer arrivals.Close()
	random := rand.New(rand.NewPCG(seed, 0))
	for a, more := arrivals.Next(); more; a, more = arrivals.Next() {
		w.requests = append(w.requests, request{a, numbered(a.Session, (a.PromptTokens+a.OutputTokens)/w.blockTokens)})
		if random.Float64() < m.hotShare/(1-m.hotShare) {
			a.PromptBytes = 0
			a.Session = fmt.Sprint("hot", random.IntN(hotKeys))
			a.PromptTokens = hotBlocks*w.blockTokens + 1 + random.IntN(2*int(m.messageTokens))
			w.requests = append(w.requests, request{a, numbered(a.Session, hotBlocks)})
		}
	}
	return w, arrivals.Err()
}

// withAgents adds sessions of coding agents to a workload, which all begin within startS. Each turn adds a little to a long prompt,
// until that is too long and the session starts afresh.
func (w *workload) withAgents(count int, startS float64, seed uint64) {
	const leastTokens, mostTokens, thinkS, answerS = 20_000, 120_000, 8, 6
	random := rand.New(rand.NewPCG(seed, 1))
	for agent := range count {
		tokens := leastTokens + random.IntN(mostTokens-leastTokens)
		round := 0
		bytesPerToken := 2.5 + 2.5*random.Float64()
		for atS := startS * random.Float64(); atS < w.commandS+holdS; atS += answerS + thinkS*math.Exp(random.NormFloat64()) {
			a := traffic.Arrival{
				AtS: atS, PromptTokens: tokens, PromptBytes: int(bytesPerToken * float64(tokens)), OutputTokens: 50 + random.IntN(400),
				Key: fmt.Sprint("agents-", agent%5), Session: fmt.Sprint("agent-", agent, "-", round),
			}
			w.requests = append(w.requests, request{a, numbered(a.Session, (a.PromptTokens+a.OutputTokens)/w.blockTokens)})
			tokens += a.OutputTokens + random.IntN(4000)
			if tokens > mostTokens {
				tokens, round = leastTokens, round+1
			}
		}
	}
	slices.SortStableFunc(w.requests, func(a, b request) int { return cmp.Compare(a.AtS, b.AtS) })
}

func numbered(session string, count int) []uint64 {
	blocks, first := make([]uint64, count), xxhash.Sum64String(session)
	for n := range blocks {
		blocks[n] = first + uint64(n)
	}
	return blocks
}

// mooncake plays ten stretches of the trace at once, at its own pace and with no
// text in common, on as many large instances as leave them about as busy as Larkspur's.
func mooncake(path string, seed uint64) (*workload, error) {
	const stretches, apartS, tickS = 10, 280, 3
	w := &workload{name: "mooncake", fleet: scenario.Fleet{Large: 240, Routers: 40, Machines: 240}, commandS: 900, blockTokens: 512}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	random := rand.New(rand.NewPCG(seed, 0))
	for rows := json.NewDecoder(file); ; {
		var row struct {
			Ms     float64  `json:"timestamp"`
			Prompt int      `json:"input_length"`
			Output int      `json:"output_length"`
			Blocks []uint64 `json:"hash_ids"`
		}
		if err := rows.Decode(&row); errors.Is(err, io.EOF) {
			break
		} else if err != nil || len(row.Blocks) == 0 {
			return nil, fmt.Errorf("%s: is not a Mooncake trace: %w", path, cmp.Or(err, errors.New("a row has no hash_ids")))
		}
		for stretch := range uint64(stretches) {
			// The trace's arrivals are bunched on ticks.
			atS := row.Ms/1000 - float64(stretch*apartS) + tickS*random.Float64()
			r := request{Arrival: traffic.Arrival{AtS: atS, PromptTokens: row.Prompt, OutputTokens: max(row.Output, 1)}}
			for _, block := range row.Blocks {
				r.blocks = append(r.blocks, stretch<<32|block)
			}
			// Every prompt starts with the same block, so the second is the conversation's opening.
			r.Session = fmt.Sprint(r.blocks[min(1, len(r.blocks)-1)])
			if r.AtS >= 0 && r.AtS < w.commandS+holdS {
				w.requests = append(w.requests, r)
			}
		}
	}
	slices.SortStableFunc(w.requests, func(a, b request) int { return cmp.Compare(a.AtS, b.AtS) })
	return w, nil
}
