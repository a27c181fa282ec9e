package main

import (
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
)

func TestBothEndsGiveUpOnAMachineThatHasVanished(t *testing.T) {
	t.Parallel()
	p := startPostgres(t)
	spare := must(net.Listen("tcp", "127.0.0.1:0"))
	must(0, spare.Close())
	port := fmt.Sprint(spare.Addr().(*net.TCPAddr).Port)
	p.stop(syscall.SIGINT)
	p.cmd = p.command("postgres", "-k", "", "-p", port, "-c", "listen_addresses=127.0.0.1")
	must(0, p.cmd.Start())
	var conn *pgx.Conn
	eventually(t, func() (err error) {
		conn, err = connect(t.Context(), must(pgx.ParseConfig("host=127.0.0.1 sslmode=disable user=hq dbname=postgres port="+port)))
		return err
	})
	defer conn.Close(t.Context())
	var probeAfter string
	must(0, conn.QueryRow(t.Context(), `SHOW tcp_keepalives_idle`).Scan(&probeAfter))
	var resendsMs int
	must(0, must(conn.PgConn().Conn().(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		resendsMs = must(syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpUserTimeout))
	}))
	if probeAfter != "10" || int64(resendsMs) != deadAfter.Milliseconds() {
		t.Errorf("the server probes after %s s, and the mirror sends again for %d ms", probeAfter, resendsMs)
	}
}
