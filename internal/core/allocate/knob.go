package allocate
import ("os";"strconv")
func knob(n string,d float64)float64{ if v,err:=strconv.ParseFloat(os.Getenv(n),64);err==nil{return v};return d}
var kRho,kFloor,kFast,kAway,kCtx,kEase,kSoon=knob("RHO",0),knob("FLOOR",99),knob("FAST",0),knob("AWAY",0),knob("CTX",0),knob("EASE",0),knob("SOON",0)
