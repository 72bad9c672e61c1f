package traffic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnySpanOfAStoreIsThatOfTheWhole(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	var paths []string
	for range 3 {
		log := []byte("request_log,at_s,class,idempotency,prompt_tokens,output_tokens,outcome\n")
		for i := range 3000 {
			key := []string{"", fmt.Sprint(dice.Uint64())}[i%2]
			log = fmt.Appendf(log, "1,%.1f,flex,%s,%d,5,completed\n", 1e9+float64(i)/30+10*dice.Float64(), key, 1+dice.IntN(99))
		}
		paths = append(paths, saved(t, log))
	}
	store, err := LogReader{Parallel: 2, runBytes: 20_000}.Read(t.Context(), paths...)
	require.NoError(t, err)
	defer store.Close()
	between := func(fromS, toS float64) (rows []Arrival) {
		for row, err := range store.Between(fromS, toS) {
			require.NoError(t, err)
			rows = append(rows, row)
		}
		return rows
	}
	all := between(0, store.EndS()+1)
	require.Len(t, all, 9000)
	for range 20 {
		fromS := float64(dice.IntN(100))
		toS := fromS + float64(1+dice.IntN(30))
		want := slices.DeleteFunc(slices.Clone(all), func(a Arrival) bool { return a.AtS < fromS || a.AtS >= toS })
		require.Equal(t, want, between(fromS, toS))
	}
}

func TestATraceMayHaveDatesOrUnixTimes(t *testing.T) {
	const columns = ",class,prompt_tokens,output_tokens\n"
	for _, c := range [][3]string{
		{"at_s" + columns, "2027-01-15T17:00:00Z", "2027-01-15T11:00:01.5-06:00"},
		{"Timestamp" + columns, "2027-01-15 17:00:00", "2027-01-15 17:00:01.500"},
		{"time" + columns, "1800032400", "1800032401.5"},
		{"", "1800032400000", "1800032401500"},
		{"", "2027-01-15T17:00:00Z", "2027-01-15T17:00:01.5Z"},
	} {
		stream, err := OpenTrace(saved(t, fmt.Appendf(nil, "%s%s,flex,1,1\n%s,flex,1,1\n7,flex,1,1\n", c[0], c[1], c[2])), 1, nil, 0, Dates{})
		require.NoError(t, err, c)
		first, _ := stream.Next()
		second, _ := stream.Next()
		stream.Next()
		assert.Equal(t, []float64{0, 1.5}, []float64{first.AtS, second.AtS}, c)
		assert.True(t, stream.Start().Equal(time.Date(2027, 1, 15, 17, 0, 0, 0, time.UTC)), c)
		assert.ErrorContains(t, stream.Err(), "as in the first row", c)
		stream.Close()
	}
}
