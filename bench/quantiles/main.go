// Command quantiles reduces a trace's lengths to the table that scenarios/data holds.
//
//	go run ./bench/quantiles AzureLLMInferenceTrace_conv.csv > scenarios/data/azure-quantiles.csv
package main

import (
	"flag"
	"log"
	"os"

	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

func main() {
	bands := flag.Int("bands", 20, "bands of prompt lengths")
	flag.Parse()
	if flag.NArg() != 1 {
		log.Fatal("give one file of prompt and output lengths")
	}
	if err := traffic.WriteQuantiles(os.Stdout, flag.Arg(0), *bands); err != nil {
		log.Fatal(err)
	}
}
