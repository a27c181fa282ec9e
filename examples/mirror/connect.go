package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
)

// deadAfter is how long either end of the connection to PostgreSQL waits for a machine that has vanished.
const deadAfter = 30 * time.Second

// sessionSettings have the server notice a mirror that has vanished, and so free its lock. They also lift the limits
// that are meant for reports: a copy that exceeded one would be begun again for ever. A server passes over those that it lacks.
const sessionSettings = `SELECT set_config(name, wanted, false) FROM pg_settings JOIN (VALUES
	('tcp_keepalives_idle', '10s'), ('tcp_keepalives_interval', '5s'), ('tcp_keepalives_count', '4'), ('tcp_user_timeout', '30s'),
	('statement_timeout', '0'), ('lock_timeout', '0'), ('transaction_timeout', '0'), ('idle_in_transaction_session_timeout', '0'), ('idle_session_timeout', '0')
) AS given (name, wanted) USING (name)`

// connect gives a connection that takes any text, and that both ends give up if the other has vanished.
func connect(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	config = config.Copy()
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, deadAfter)
	config.DialFunc = (&net.Dialer{Timeout: config.ConnectTimeout, Control: boundResending}).DialContext
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if encoding := conn.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		err = fmt.Errorf("%w: the database's encoding is %s, which cannot hold every text; use one that was created with ENCODING 'UTF8'", errUnfit, encoding)
	} else {
		_, err = conn.Exec(ctx, sessionSettings)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return conn, nil
}
