package limit

import (
	"os"
	"strconv"
)

func K(n string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(n), 64); err == nil {
		return v
	}
	return d
}

var KRate, KQuiet, KSave, KMin, KList, KWrite, KSaveMin = K("KRATE", StepRate), K("KQUIET", 120), K("KSAVE", 1.25), K("KMIN", 20), K("KLIST", 4), K("KWRITE", 4), K("KSAVEMIN", 0)
var KCalm, KLong = K("KCALM", 0.3), K("KLONG", 80)
var KFetch = K("KFETCH", 40)
var KTwo, KThin, KStrain = K("KTWO", 0.2), K("KTHIN", 0), K("KSTRAIN", 0)
