package catchup_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestMain(m *testing.M) { acceptance.RunWaitingTests(m) }
