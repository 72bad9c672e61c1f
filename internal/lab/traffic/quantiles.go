package traffic

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/scenario"
)

// quantileLevels are the levels at which tables give lengths.
var quantileLevels = []float64{0, .02, .05, .1, .2, .3, .4, .5, .6, .7, .8, .85, .9, .93, .95, .97, .98, .99, .995, .999, 1}

// tokensAt interpolates the logarithm between quantiles.
func tokensAt(quantiles []float64, level float64) int {
	above, _ := slices.BinarySearch(quantileLevels, level)
	above = max(above, 1)
	along := (level - quantileLevels[above-1]) / (quantileLevels[above] - quantileLevels[above-1])
	low, high := quantiles[above-1], quantiles[above]
	return int(math.Round(low * math.Pow(high/low, along)))
}

func readQuantiles(rows *table, column int) (quantiles []float64) {
	good := true
	for field := range strings.FieldsSeq(rows.text(column)) {
		tokens, err := strconv.Atoi(field)
		quantiles = append(quantiles, float64(tokens))
		good = good && err == nil && tokens >= 1 && tokens <= scenario.MaxTokens
	}
	if !good || len(quantiles) != len(quantileLevels) || !slices.IsSorted(quantiles) {
		rows.fail(column, fmt.Sprintf("%d token counts from 1 to %d, in rising order", len(quantileLevels), scenario.MaxTokens))
	}
	return quantiles
}

// WriteQuantiles reduces a file of single requests' lengths to a lengths file with a row for each band of prompt
// lengths. The bands hold equal shares, and keep the link between a prompt's length and its answer's.
func WriteQuantiles(out io.Writer, path string, bands int) error {
	read, err := readLengths(path)
	if err != nil {
		return err
	}
	rows, single := read.(lengthRows)
	if !single || bands < 1 || bands > len(rows) {
		return fmt.Errorf("%s: needs a row for each request, and at least one for each of the %d bands", path, bands)
	}
	slices.SortStableFunc(rows, func(a, b lengthRow) int { return cmp.Compare(a.Prompt, b.Prompt) })
	lines := []string{strings.Join(lengthColumns[lengthPromptQuantiles:], ",")}
	for band := range bands {
		var prompts, outputs []int
		for _, row := range rows[band*len(rows)/bands : (band+1)*len(rows)/bands] {
			prompts = append(prompts, row.Prompt)
			outputs = append(outputs, row.Output)
		}
		lines = append(lines, quantilesText(prompts)+","+quantilesText(outputs))
	}
	_, err = fmt.Fprintln(out, strings.Join(lines, "\n"))
	return err
}

func quantilesText(tokens []int) string {
	slices.Sort(tokens)
	var fields []string
	for _, level := range quantileLevels {
		fields = append(fields, strconv.Itoa(max(1, tokens[int(math.Round(level*float64(len(tokens)-1)))])))
	}
	return strings.Join(fields, " ")
}
