import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import javax.sql.DataSource;

/** Books slots with JDBC and HikariCP, each exactly once. Usage: java Book.java DSN FIRST_SLOT COUNT */
public class Book {
    /** The outcome is unknown, or the refusal is one that passes. See docs/sql.md. */
    static final Set<String> WORTH_REPEATING = Set.of("40003", "53T01", "55T01", "55T02", "57014", "57P01", "57P03");
    static final Duration PATIENCE = Duration.ofSeconds(60);

    public static void main(String[] arguments) throws Exception {
        int first = Integer.parseInt(arguments[1]), count = Integer.parseInt(arguments[2]);
        var threads = Executors.newFixedThreadPool(4);
        try (var pool = poolFor(arguments[0])) {
            var slots = IntStream.range(first, first + count);
            var answers = slots.mapToObj(slot -> threads.submit(() -> book(pool, slot))).toList();
            for (int index = 0; index < count; index++) {
                System.out.println("slot " + (first + index) + ": " + answers.get(index).get());
            }
        } finally {
            threads.shutdown();
        }
    }

    /** A JDBC URL lists hosts as the DSN does, but has no place for the user and password before them. */
    static HikariDataSource poolFor(String dsn) {
        String[] loginAndHosts = dsn.substring("postgresql://".length()).split("@", 2);
        String[] login = loginAndHosts[0].split(":", 2);
        var config = new HikariConfig();
        config.setJdbcUrl("jdbc:postgresql://" + loginAndHosts[1]);
        config.setUsername(login[0]);
        config.setPassword(login[1]);
        config.setMaximumPoolSize(4);
        config.addDataSourceProperty("connectTimeout", "2");
        return new HikariDataSource(config);
    }

    static String book(DataSource pool, int slot) throws SQLException, InterruptedException {
        // One id for the booking, however many attempts it takes.
        var requestId = UUID.randomUUID();
        var deadline = Instant.now().plus(PATIENCE);
        while (true) {
            try {
                return attempt(pool, requestId, slot);
            } catch (SQLException error) {
                String state = error.getSQLState();
                boolean connectionLost = state == null || state.startsWith("08");
                if (!(connectionLost || WORTH_REPEATING.contains(state)) || Instant.now().isAfter(deadline)) {
                    throw error;
                }
                Thread.sleep(100);
            }
        }
    }

    /** Auto-commit is on, so the call is a whole transaction, and a repeat gets the first answer. */
    static String attempt(DataSource pool, UUID requestId, int slot) throws SQLException {
        try (var connection = pool.getConnection();
                var nameRequest = connection.createStatement();
                var call = connection.prepareStatement("SELECT book(?, ?, ?, ?, ?)")) {
            nameRequest.execute("SET tidemark.request_id = '" + requestId + "'");
            call.setString(1, "SGSIN");
            call.setInt(2, 7);
            call.setInt(3, slot);
            call.setLong(4, 4711);
            call.setArray(5, connection.createArrayOf("text", new String[] {"NLRTM", "DEHAM", "BEANR"}));
            var rows = call.executeQuery();
            rows.next();
            return rows.getString(1);
        }
    }
}
