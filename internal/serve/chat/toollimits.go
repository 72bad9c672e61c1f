package chat

import "strings"

// The limits of a request's tools. A group's members count one by one.
const (
	MaxTools         = 4096
	MaxToolNameBytes = 512
)

func (f Fields) checkToolLimits() *Error {
	count := 0
	for _, tool := range f["tools"].ForEach {
		count++
		name := strings.Replace(tool.Get("function.name").Str, "__", "", 1) // a translation puts that after a group's name
		switch {
		case count > MaxTools:
			return Invalid("tools", "tools is past the limit of %d tools", MaxTools)
		case len(name) > MaxToolNameBytes:
			return Invalid("tools", "tools[%d].function.name is past the limit of %d bytes", count-1, MaxToolNameBytes)
		}
	}
	return nil
}
