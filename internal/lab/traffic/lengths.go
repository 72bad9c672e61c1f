package traffic

import (
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// lengthRow is one recorded request.
type lengthRow struct{ Prompt, Output int }

// lengths is what a lengths file holds. All its rows are equally likely.
type lengths interface {
	draw(random *rand.Rand) lengthRow
}

type lengthRows []lengthRow

func (rows lengthRows) draw(random *rand.Rand) lengthRow { return rows[random.IntN(len(rows))] }

// lengthBands has rows that each stand for many requests, by the quantiles of their prompts and answers.
type lengthBands []lengthBand

type lengthBand struct{ prompts, outputs []float64 }

func (bands lengthBands) draw(random *rand.Rand) lengthRow {
	band := bands[random.IntN(len(bands))]
	return lengthRow{tokensAt(band.prompts, random.Float64()), tokensAt(band.outputs, random.Float64())}
}

// lengthColumns are two pairs, of which a file has one.
var lengthColumns = []string{"prompt_tokens", "output_tokens", "prompt_quantiles", "output_quantiles"}

// The positions of lengthColumns.
const (
	lengthPrompt = iota
	lengthOutput
	lengthPromptQuantiles
	lengthOutputQuantiles
)

// readLengths reads a .jsonl file in Mooncake's format, or else a CSV file.
func readLengths(path string) (lengths, error) {
	file, err := scenario.Open(path)
	if err != nil {
		return nil, fmt.Errorf("lengths: %w", err)
	}
	defer file.Close()
	read := readLengthsCSV
	if isMooncake(path) {
		read = readLengthsJSON
	}
	rows, err := read(file)
	if err != nil {
		return nil, fmt.Errorf("lengths %s: %w", path, err)
	}
	return rows, nil
}

func readLengthsCSV(raw io.Reader) (lengths, error) {
	table, err := newTable(raw, lengthColumns, azureHeadings)
	if err != nil {
		return nil, err
	}
	if table.hasHeading(lengthColumns[lengthPromptQuantiles]) {
		return readBands(table)
	}
	if err := table.require(lengthPrompt, lengthOutput); err != nil {
		return nil, err
	}
	var rows lengthRows
	for table.next() {
		prompt := table.whole(lengthPrompt, 0, scenario.MaxTokens)
		output := table.whole(lengthOutput, 0, scenario.MaxTokens)
		rows = append(rows, lengthRow{max(1, prompt), output})
	}
	return rows, table.err
}

func readBands(table *table) (lengths, error) {
	if err := table.require(lengthPromptQuantiles, lengthOutputQuantiles); err != nil {
		return nil, err
	}
	var bands lengthBands
	for table.next() {
		bands = append(bands, lengthBand{readQuantiles(table, lengthPromptQuantiles), readQuantiles(table, lengthOutputQuantiles)})
	}
	return bands, table.err
}

func readLengthsJSON(raw io.Reader) (lengths, error) {
	var rows lengthRows
	file := newMooncakeFile(raw)
	for r, ok := file.next(); ok; r, ok = file.next() {
		rows = append(rows, lengthRow{r.Prompt, *r.Output})
	}
	return rows, file.err
}
