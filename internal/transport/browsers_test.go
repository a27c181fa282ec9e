//go:build !js

package transport

import "testing"

func TestALookUpKeepsTheZoneAndTheFamily(t *testing.T) {
	ips, err := lookUp(t.Context(), "tcp", "fe80::7%eth0")
	if err != nil || len(ips) != 1 || ips[0].String() != "fe80::7%eth0" {
		t.Errorf("the addresses are %v: %v", ips, err)
	}
	if ips, err := lookUp(t.Context(), "tcp6", "127.0.0.1"); err == nil {
		t.Errorf("the addresses of the other family are %v", ips)
	}
}
