import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.sql.DataSource;

/** Books slots with JDBC and HikariCP, each exactly once. Usage: java Book.java DSN FIRST_SLOT COUNT */
public class Book {
    /** The outcome is unknown, or the refusal is one that passes. See docs/errors.md. */
    static final Set<String> WORTH_ANOTHER_NODE = Set.of("40003", "55T01", "57P01", "57P03");
    static final Set<String> WORTH_REPEATING_HERE = Set.of("53T01", "55T02", "57014");
    static final Duration PATIENCE = Duration.ofSeconds(60);
    static final Duration ANSWER_TIME = Duration.ofSeconds(5);

    /** The node in use, as an index into the pools. */
    static final AtomicInteger current = new AtomicInteger();

    public static void main(String[] arguments) throws Exception {
        int first = Integer.parseInt(arguments[1]), count = Integer.parseInt(arguments[2]), status = 0;
        var threads = Executors.newFixedThreadPool(4);
        var pools = poolsFor(arguments[0]);
        var slots = IntStream.range(first, first + count);
        var answers = slots.mapToObj(slot -> threads.submit(() -> book(pools, slot))).toList();
        for (int index = 0; index < count; index++) {
            try {
                System.out.println("slot " + (first + index) + ": " + answers.get(index).get());
            } catch (ExecutionException failure) {
                System.out.println("slot " + (first + index) + ": " + failure.getCause().getMessage());
                status = 1;
            }
        }
        // Closing the pools would wait for a node that is silent.
        System.exit(status);
    }

    /** A pool for each node, so that a node that fails can be left with all its connections. */
    static List<HikariDataSource> poolsFor(String dsn) {
        String[] loginAndRest = dsn.substring("postgresql://".length()).split("@", 2);
        String[] login = loginAndRest[0].split(":", 2), hostsAndDatabase = loginAndRest[1].split("/", 2);
        return Stream.of(hostsAndDatabase[0].split(",")).map(host -> {
            var config = new HikariConfig();
            config.setJdbcUrl("jdbc:postgresql://" + host + "/" + hostsAndDatabase[1]);
            config.setUsername(login[0]);
            config.setPassword(login[1]);
            config.setMaximumPoolSize(4);
            // A node that is down must not keep the program from starting.
            config.setInitializationFailTimeout(0);
            config.setConnectionTimeout(ANSWER_TIME.toMillis());
            config.addDataSourceProperty("socketTimeout", String.valueOf(ANSWER_TIME.toSeconds()));
            return new HikariDataSource(config);
        }).toList();
    }

    static String book(List<HikariDataSource> pools, int slot) throws SQLException, InterruptedException {
        // One id for the booking, however many attempts it takes.
        var requestId = UUID.randomUUID();
        var deadline = Instant.now().plus(PATIENCE);
        boolean mayBeBooked = false;
        while (true) {
            int node = current.get();
            try {
                return attempt(pools.get(node), requestId, slot);
            } catch (SQLException error) {
                String state = error.getSQLState();
                boolean connectionLost = state == null || state.startsWith("08");
                boolean needsAnotherNode = connectionLost || WORTH_ANOTHER_NODE.contains(state);
                mayBeBooked |= connectionLost || state.equals("40003");
                if (!(needsAnotherNode || WORTH_REPEATING_HERE.contains(state)) || Instant.now().isAfter(deadline)) {
                    // An error speaks only for its own attempt.
                    String unknown = "slot " + slot + " may be booked: repeat request " + requestId + " to find out";
                    throw mayBeBooked ? new SQLException(unknown, "40003") : error;
                }
                if (needsAnotherNode) {
                    current.compareAndSet(node, (node + 1) % pools.size());
                }
                Thread.sleep(100);
            }
        }
    }

    /** Auto-commit is on, so the call is a whole transaction, and a repeat gets the first answer. */
    static String attempt(DataSource pool, UUID requestId, int slot) throws SQLException {
        try (var connection = pool.getConnection();
                var call = connection.prepareStatement("SELECT tidemark.request_id(?), book(?, ?, ?, ?, ?)")) {
            call.setString(1, requestId.toString());
            call.setString(2, "SGSIN");
            call.setInt(3, 7);
            call.setInt(4, slot);
            call.setLong(5, 4711);
            call.setArray(6, connection.createArrayOf("text", new String[] {"NLRTM", "DEHAM", "BEANR"}));
            var rows = call.executeQuery();
            rows.next();
            return rows.getString("book");
        }
    }
}
