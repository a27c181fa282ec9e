package limit

import (
	"os"
	"strconv"
	"time"
)

var begins, _ = strconv.ParseInt(os.Getenv("TW_BEGINS"), 10, 64)

// Phase is the variant under trial: 1 is for short steps, and 2 for two threads.
func Phase() int { return []int{0, 0, 1, 2, 3, 0, 1, 0}[min(max(time.Now().Unix()-begins, 0)/20, 7)] }
