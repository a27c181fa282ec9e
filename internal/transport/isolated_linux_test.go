package transport

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// isIsolated reports whether the test is running with a network and mounts of its own.
// If not, it runs the test again that way, after a script that sets them up.
func isIsolated(t *testing.T, setUp string) bool {
	const variable = "MESH_TEST_ISOLATED"
	if os.Getenv(variable) != "" {
		return true
	}
	if exec.Command("unshare", "--net", "--mount", "ip", "link", "set", "lo", "up").Run() != nil {
		t.Skip("needs root, unshare and ip")
	}
	t.Parallel()
	script := fmt.Sprintf("ip link set lo up\n%s\nexec \"$@\"", setUp)
	inside := exec.Command("unshare", "--net", "--mount", "sh", "-ec", script, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
	inside.Env = append(os.Environ(), variable+"=1", "GODEBUG=netdns=go")
	if out, err := inside.CombinedOutput(); err != nil {
		t.Fatalf("%s", out)
	}
	return false
}

func listenUDP(t *testing.T, address string) *net.UDPConn {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

// serveNames answers every question for IPv4 addresses with those, and any other with none.
func serveNames(socket *net.UDPConn, ips ...[4]byte) {
	const headerBytes, typeA = 12, 1
	for packet := make([]byte, 512); ; {
		_, asker, err := socket.ReadFromUDP(packet)
		if err != nil {
			return
		}
		nameEnd := headerBytes + slices.Index(packet[headerBytes:], 0) + 1
		answer := slices.Concat(packet[:2], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, packet[headerBytes:nameEnd+4])
		for _, ip := range ips {
			if binary.BigEndian.Uint16(packet[nameEnd:]) == typeA {
				answer = slices.Concat(answer, []byte{0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 60, 0, 4}, ip[:])
				answer[7]++ // the number of answers
			}
		}
		socket.WriteToUDP(answer, asker)
	}
}

// The first name server is silent. The second gives three addresses, of which the first two are silent too.
func TestAPeerIsReachedByNamePastSilentServersAndAddresses(t *testing.T) {
	servers := filepath.Join(t.TempDir(), "resolv.conf")
	if err := os.WriteFile(servers, []byte("nameserver 127.0.0.54\nnameserver 127.0.0.53\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	// Packets for the network 203.0.113.0/24 go into loopback, where only its third address answers.
	if !isIsolated(t, "ip addr add 203.0.113.3/32 dev lo; ip route add 203.0.113.0/24 dev lo; mount --bind "+servers+" /etc/resolv.conf") {
		return
	}
	listenUDP(t, "127.0.0.54:53")
	go serveNames(listenUDP(t, "127.0.0.53:53"), [4]byte{203, 0, 113, 1}, [4]byte{203, 0, 113, 2}, [4]byte{203, 0, 113, 3})
	hub := start(t, Config{Listen: []string{"203.0.113.3:7400"}})
	start(t, Config{Peers: []string{"hq.relief.test:7400"}}).await(hub.key)
}

func TestQUICAnswersFromTheAddressThatWasCalled(t *testing.T) {
	if !isIsolated(t, "") {
		return
	}
	start(t, Config{Listen: []string{"0.0.0.0:7400"}})
	// A long header with a version that nobody speaks is answered with the list of versions.
	packet := make([]byte, 1250)
	rand.Read(packet)
	copy(packet, "\xc0\x1a\x2a\x3a\x4a\x08receiver\x08the-call")
	caller, called := listenUDP(t, "127.0.0.1:0"), netip.MustParseAddrPort("127.0.0.2:7400")
	caller.SetDeadline(time.Now().Add(patience))
	if _, err := caller.WriteToUDPAddrPort(packet, called); err != nil {
		t.Fatal(err)
	}
	if _, source, err := caller.ReadFromUDPAddrPort(packet); source != called {
		t.Fatalf("the answer came from %s: %v", source, err)
	}
}
