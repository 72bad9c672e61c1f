package node
import ("os";"strings")
func X(s string) bool { return strings.Contains(os.Getenv("EBBGATE_X"), s) }
var xNoGrow, xNoYield, xGC = X("nogrow"), X("noyield"), X("gc")
var xStreams = map[bool]int{true:1000,false:250}[X("wide")]
