package chat

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAReplyOfEmbeddingsIsCheckedWithoutTheMiddleOfItsVectors(t *testing.T) {
	reply := func(middle string) string {
		return `{"id":"\\\"[1,2,3,4,5,6,7,8]","data":[{"embedding":[1,` + middle + `2]},{"embedding":[3,` + middle + `null,4,5]}],"model":"m"}`
	}
	assert.Equal(t, reply(""), string(shortenVectors([]byte(reply(strings.Repeat("0,-0.0123456789012345678,12,1.5e-05,2E+3,", 9))))))
}

func FuzzShorteningVectorsHidesNoMalformedNumber(f *testing.F) {
	for _, item := range []string{
		"1", "-0.5e+7", "", "NaN", "-Infinity", "-", "--1", "+1", "01", "-01", "1.", ".5", "1.2.3", "1e", "1e-+2", "1e2e3", "1e2.5", "1 2", "0x1",
		"0.1234567/", "0.12345678:", "0.1\xb1", "0.1\xff1", `"`, `"\"[1,2,3,"`, `\"`, "1],[", "[1,2,]",
	} {
		f.Add(item)
	}
	number := regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?,`)
	f.Fuzz(func(t *testing.T, item string) {
		others := strings.Repeat("0.25,", 20+len(item))
		require.Len(t, number.FindString(item+","+others), numberBytes([]byte(item+","+others)))
		for _, text := range []string{"[[" + others + item + "," + others + "1]]", "[" + item + "," + others + "1]", "[" + others + item + "]", "[" + others + item} {
			require.Equal(t, json.Valid([]byte(text)), json.Valid(shortenVectors([]byte(text))), text)
		}
	})
}
