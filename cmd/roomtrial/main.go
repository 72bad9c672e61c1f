// Roomtrial plays one scenario in virtual time, and prints what finding room cost in each few seconds of it.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime/pprof"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/virtual"
)

func main() {
	s, err := scenario.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if path := os.Getenv("TRY_PROFILE"); path != "" {
		file, err := os.Create(path)
		if err != nil {
			log.Fatal(err)
		}
		_ = pprof.StartCPUProfile(file)
		defer pprof.StopCPUProfile()
	}
	report, err := virtual.Run(context.Background(), s, virtual.Options{StopAtEnd: true, SkipBacklog: true, Probe: os.Stdout})
	if err != nil {
		log.Fatal(err)
	}
	for _, c := range report.Commands {
		fmt.Printf("RESULT offer=%.0f cut=%.0f t90=%v at10=%.0f mean=%.0f least=%.0f firm=%v steady=%v honest=%v\n",
			c.AvailableKW, c.CutKW, c.T90S, c.At10KW, c.MeanKW, c.LeastKW, c.Firm, c.Steady, c.Honest)
	}
	r := report.Requests
	fmt.Printf("REQUESTS sent=%d late=%d refused=%d needless=%d doubled=%d lost=%d failed=%d recovered=%d\n",
		r.Sent, r.Late, r.Refused, r.RefusedNeedlessly, r.Doubled, r.Lost, r.Failed, r.Recovered)
	fmt.Println(report.Summary())
}
