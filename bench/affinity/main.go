// Command affinity measures what each way of placing a conversation's turns
// gains in prefix-cache reuse and costs in firm kW, in virtual time.
//
//	go run ./bench/affinity -mooncake conversation_trace.jsonl
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

var (
	mooncakePath  = flag.String("mooncake", "", "Mooncake's conversation_trace.jsonl; without it that workload is left out")
	workloadNames = flag.String("workloads", "single,chats,hot,agents,mooncake", "the workloads to run")
	designNames   = flag.String("designs", "none,sticky,pure,long,open,directory,ebbgate", "the designs; +spread turns preparation off")
	seed          = flag.Uint64("seed", 1, "seed of the traffic and the engines")
	noCache       = flag.Bool("no-cache", false, "run engines whose profile claims a prefix cache that they lack")
	searchFirm    = flag.Bool("firm", false, "also search for firm kW, which takes about six times as long")
	parallel      = flag.Int("parallel", runtime.GOMAXPROCS(0), "designs to run at once")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "affinity")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	fmt.Println("| Workload | Design | Reuse | Large pool's | Reuse in the cut | Baseline kW |" +
		" Supported kW | Firm kW | Token ms, p50/p99 | Refused | Late |")
	for name := range strings.SplitSeq(*workloadNames, ",") {
		if name == "mooncake" && *mooncakePath == "" {
			continue
		}
		w, err := build(name)
		if err != nil {
			return err
		}
		s, err := w.scenario(dir)
		if err != nil {
			return err
		}
		s.Seed = *seed
		names := strings.Split(*designNames, ",")
		rows := make([]*row, len(names))
		var group errgroup.Group
		group.SetLimit(max(*parallel, 1))
		for n, design := range names {
			group.Go(func() (err error) {
				rows[n], err = measure(ctx, w, s, design)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, r := range rows {
			fmt.Println(r)
		}
	}
	return nil
}

func build(name string) (*workload, error) {
	switch name {
	case "single":
		return chats(name, mix{large: 250, perS: 625, turns: 1, messageTokens: 600}, *seed)
	case "chats":
		return chats(name, mix{large: 250, perS: 450, turns: 4, messageTokens: 200}, *seed)
	case "hot":
		return chats(name, mix{large: 250, perS: 400, turns: 4, messageTokens: 200, hotShare: 0.1}, *seed)
	case "agents":
		w, err := chats(name, mix{large: 100, perS: 250, turns: 1, messageTokens: 600}, *seed)
		if err == nil {
			w.withAgents(100, 45, *seed)
		}
		return w, err
	case "mooncake":
		return mooncake(*mooncakePath, *seed)
	}
	return nil, fmt.Errorf("unknown workload %q", name)
}
