// Command ebbgate routes LLM requests so that a datacenter can cut its power on command.
package main

import (
	"os"

	"github.com/ebbgate/ebbgate/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
