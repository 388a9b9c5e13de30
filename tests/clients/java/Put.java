import com.google.cloud.NoCredentials;
import com.google.cloud.datastore.*;
import java.util.Objects;

/** Puts entities with incomplete keys until its input ends. See python/test_kills.py and python/test_copies.py. */
public class Put {
  static volatile boolean ended;

  public static void main(String[] boxes) throws Exception {
    String host = "http://" + Objects.requireNonNull(System.getenv("DATASTORE_EMULATOR_HOST"));
    var options = DatastoreOptions.newBuilder().setProjectId("demo").setHost(host);
    Datastore client = options.setCredentials(NoCredentials.getInstance()).build().getService();
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
      failure.printStackTrace();
      System.exit(1);
    });
    for (String box : boxes) {
      IncompleteKey key = client.newKeyFactory().addAncestor(PathElement.of("Box", box)).setKind("Message").newKey();
      new Thread(() -> {
        for (long number = 0; System.getenv("NUMBERED") != null && !ended; number++) {
          String told = "OK";
          try {
            client.put(FullEntity.newBuilder(key).set("number", number).build());
          } catch (DatastoreException failure) {
            told = failure.toString();
          }
          System.out.println(box + " " + number + " " + told);
        }
        while (!ended) System.out.println(box + " " + client.put(FullEntity.newBuilder(key).build()).getKey().getId());
      }).start();
    }
    System.in.readAllBytes();
    ended = true;
  }
}
