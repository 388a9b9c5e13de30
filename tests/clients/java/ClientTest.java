import com.google.cloud.NoCredentials;
import com.google.cloud.datastore.*;
import com.google.cloud.datastore.StructuredQuery.OrderBy;
import com.google.cloud.datastore.StructuredQuery.PropertyFilter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;

/** Google's unmodified Java client, which speaks protobuf over HTTP/1.1, against the demo. */
public class ClientTest {
  static final String NODE = "http://" + Objects.requireNonNull(System.getenv("DATASTORE_EMULATOR_HOST"));
  static final String PROTOBUF = "application/x-protobuf";

  public static void main(String[] arguments) throws Exception {
    Datastore client = connect(NODE);
    expect("a transaction commits", List.of(1L, 1L), increment(client, newCounter(client), () -> {}));
    Key key = newCounter(client);
    expect("a conflict is retried", List.of(2L, 11L), increment(client, key, () -> client.put(counter(key, 10))));
    expect("a query is paged", List.of(List.of(4L, 3L), List.of(2L, 1L), List.of(0L)), pages(client));
    longReadsShowOneState(client);
    droppedAnswersApplyOnce();
    noUpdateIsLost("runInTransaction", client, counter -> increment(client, counter, () -> {}));
    noUpdateIsLost("newTransaction", client, counter -> {
      Transaction transaction = client.newTransaction();
      transaction.put(counter(counter, transaction.get(counter).getLong("n") + 1));
      transaction.commit();
    });
  }

  static void expect(String claim, Object expected, Object got) {
    if (!expected.equals(got)) throw new AssertionError(claim + ": expected " + expected + ", got " + got);
    System.out.println("ok: " + claim);
  }

  static Datastore connect(String host) {
    var options = DatastoreOptions.newBuilder().setProjectId("demo").setHost(host);
    // The client's rules for trying again are its defaults, but its pauses are shorter.
    options.setRetrySettings(DatastoreOptions.getDefaultRetrySettings().toBuilder()
        .setInitialRetryDelayDuration(Duration.ofMillis(50)).build());
    return options.setCredentials(NoCredentials.getInstance()).build().getService();
  }

  static Entity counter(Key key, long n) {
    return Entity.newBuilder(key).set("n", n).build();
  }

  static Key newCounter(Datastore client) {
    return client.put(counter(Key.newBuilder("demo", "Counter", UUID.randomUUID().toString()).build(), 0)).getKey();
  }

  /** The number of times that the client ran the transaction, and the final count. */
  static List<Long> increment(Datastore client, Key key, Runnable duringFirstRun) {
    var runs = new AtomicLong();
    client.runInTransaction(transaction -> {
      long n = transaction.get(key).getLong("n");
      if (runs.incrementAndGet() == 1) duringFirstRun.run();
      return transaction.put(counter(key, n + 1));
    });
    return List.of(runs.get(), client.get(key).getLong("n"));
  }

  static void noUpdateIsLost(String way, Datastore client, Consumer<Key> increment) throws InterruptedException {
    Key key = newCounter(client);
    var acknowledged = new AtomicLong();
    List<Thread> racers = new ArrayList<>();
    while (racers.size() < 4) {
      racers.add(new Thread(() -> {
        for (int tries = 0; tries < 3; tries++) {
          try {
            increment.accept(key);
            acknowledged.incrementAndGet();
          } catch (DatastoreException conflict) {
            // An error that has hidden a commit shows in the count.
          }
        }
      }));
    }
    racers.forEach(Thread::start);
    for (Thread racer : racers) racer.join();
    expect("with " + way + ", some racer commits", true, acknowledged.get() > 0);
    expect("with " + way + ", no update is lost", acknowledged.get(), client.get(key).getLong("n"));
  }

  static List<List<Long>> pages(Datastore client) {
    Key parent = newCounter(client);
    for (long n = 0; n < 5; n++) {
      client.put(counter(client.allocateId(IncompleteKey.newBuilder(parent, "Item").build()), n));
    }
    var query = Query.newEntityQueryBuilder().setKind("Item").setFilter(PropertyFilter.hasAncestor(parent));
    query.setOrderBy(OrderBy.desc("n")).setLimit(2);
    List<List<Long>> pages = new ArrayList<>();
    while (pages.size() < 3) {
      List<Long> page = new ArrayList<>();
      QueryResults<Entity> results = client.run(query.build());
      results.forEachRemaining(item -> page.add(item.getLong("n")));
      pages.add(page);
      query.setStartCursor(results.getCursorAfter());
    }
    return pages;
  }

  /** The first message and the last always have the same number, and are rewritten in the middle of each read. */
  static void longReadsShowOneState(Datastore client) {
    Key parent = newCounter(client);
    var messages = new Entity[2500];
    java.util.Arrays.setAll(messages, n -> counter(Key.newBuilder(parent, "Message", n + 1).build(), 0));
    Key first = messages[0].getKey(), last = messages[messages.length - 1].getKey();
    var body = BlobValue.newBuilder(Blob.copyFrom(new byte[950_000])).setExcludeFromIndexes(true).build();
    for (int n = 1; n <= 3; n++) messages[n] = Entity.newBuilder(messages[n]).set("body", body).build();
    client.put(messages);
    var query = Query.newEntityQueryBuilder().setKind("Message").setFilter(PropertyFilter.hasAncestor(parent));
    var edition = new AtomicLong();
    java.util.function.BiConsumer<Integer, java.util.Iterator<Entity>> read = (count, results) -> {
      List<Long> seen = new ArrayList<>(List.of(results.next().getLong("n")));
      client.put(counter(first, edition.incrementAndGet()), counter(last, edition.get()));
      results.forEachRemaining(message -> seen.add(message.getLong("n")));
      expect("a read of several megabytes shows one state", List.of(count, seen.get(0)), List.of(seen.size(), seen.get(seen.size() - 1)));
    };
    read.accept(2500, client.run(query.build()));
    read.accept(2500, client.run(query.setLimit(2500).build()));
    read.accept(5, client.get(first, messages[1].getKey(), messages[2].getKey(), messages[3].getKey(), last));
  }

  /** A proxy passes commits on, and then says UNAVAILABLE as a load balancer that lost the answer would. */
  static void droppedAnswersApplyOnce() throws IOException {
    var toDrop = new AtomicLong();
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", exchange -> relay(exchange, toDrop));
    proxy.start();
    try {
      Datastore client = connect("http://127.0.0.1:" + proxy.getAddress().getPort());
      List<Long> outcome = increment(client, newCounter(client), () -> toDrop.set(1));
      expect("an answer was dropped", 0L, toDrop.get());
      expect("a commit whose answer was dropped applies once", List.of(1L, 1L), outcome);

      // The client gives up on the commit, and throws the error of its Rollback.
      Key key = newCounter(client);
      String reason = "none";
      try {
        increment(client, key, () -> toDrop.set(Long.MAX_VALUE));
      } catch (DatastoreException error) {
        reason = error.getReason();
      }
      expect("a commit whose every answer was dropped is left in doubt", "UNKNOWN", reason);
      expect("and it has applied once", 1L, client.get(key).getLong("n"));
    } finally {
      proxy.stop(0);
    }
  }

  static void relay(HttpExchange exchange, AtomicLong toDrop) throws IOException {
    String path = exchange.getRequestURI().getRawPath();
    var body = HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes());
    var request = HttpRequest.newBuilder(URI.create(NODE + path)).header("Content-Type", PROTOBUF).POST(body);
    var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    var answer = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
    boolean drop = path.endsWith(":commit") && answer.statusCode() == 200 && toDrop.getAndUpdate(n -> Math.max(n - 1, 0)) > 0;
    var unavailable = com.google.rpc.Status.newBuilder().setCode(com.google.rpc.Code.UNAVAILABLE_VALUE).build();
    exchange.getResponseHeaders().set("Content-Type", PROTOBUF);
    exchange.sendResponseHeaders(drop ? 503 : answer.statusCode(), 0);
    exchange.getResponseBody().write(drop ? unavailable.toByteArray() : answer.body());
    exchange.close();
  }
}
