import com.google.api.gax.core.NoCredentialsProvider;
import com.google.api.gax.grpc.GrpcTransportChannel;
import com.google.api.gax.rpc.FixedTransportChannelProvider;
import com.google.cloud.NoCredentials;
import com.google.cloud.datastore.*;
import com.google.cloud.datastore.spi.v1.DatastoreRpc;
import com.google.cloud.datastore.v1.DatastoreClient;
import com.google.cloud.datastore.v1.stub.DatastoreStubSettings;
import com.google.cloud.datastore.v1.stub.GrpcDatastoreStub;
import io.grpc.ManagedChannelBuilder;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;

/** Makes the calls of python/test_dropped_answers.py, over HTTP or gRPC. */
public class Steps {
  /** The library's own gRPC transport dials Google whatever it is told. This is the same stub, with its retries, on a plain channel. */
  static DatastoreRpc overGrpc(String host, DatastoreOptions options) throws Exception {
    var channel = GrpcTransportChannel.create(ManagedChannelBuilder.forTarget(host).usePlaintext().build());
    var settings = DatastoreStubSettings.newBuilder().applyToAllUnaryMethods(it -> {
      it.setRetrySettings(options.getRetrySettings());
      return null;
    });
    settings.setCredentialsProvider(NoCredentialsProvider.create()).setEndpoint(host);
    settings.setTransportChannelProvider(FixedTransportChannelProvider.create(channel));
    var client = DatastoreClient.create(GrpcDatastoreStub.create(settings.build()));
    return (DatastoreRpc) Proxy.newProxyInstance(Steps.class.getClassLoader(), new Class<?>[] {DatastoreRpc.class}, (self, method, request) -> {
      try {
        return DatastoreClient.class.getMethod(method.getName(), method.getParameterTypes()).invoke(client, request);
      } catch (InvocationTargetException failure) {
        throw failure.getCause();
      }
    });
  }

  public static void main(String[] arguments) throws Exception {
    String host = Objects.requireNonNull(System.getenv("DATASTORE_EMULATOR_HOST"));
    var options = DatastoreOptions.newBuilder().setProjectId("demo").setHost("http://" + host).setCredentials(NoCredentials.getInstance());
    if (arguments[0].equals("java-grpc")) {
      DatastoreRpc rpc = overGrpc(host, options.build());
      options.setServiceRpcFactory(unused -> rpc);
    }
    Datastore client = options.build().getService();
    Key box = client.newKeyFactory().setKind("Box").newKey(arguments[1]);
    IncompleteKey key = IncompleteKey.newBuilder(box, "Message").build();
    for (long number : new long[] {0, 1, 2}) {
      List<Runnable> steps = List.of(
          () -> client.allocateId(key),
          () -> client.run(Query.newKeyQueryBuilder().setFilter(StructuredQuery.PropertyFilter.hasAncestor(box)).build()),
          () -> client.get(box),
          () -> client.put(FullEntity.newBuilder(key).set("number", number).build()),
          () -> client.runInTransaction(it -> it.put(FullEntity.newBuilder(key).set("number", 100 + number).build())),
          () -> client.newTransaction().rollback());
      for (Runnable step : steps) {
        try {
          step.run();
        } catch (RuntimeException failure) {
          System.err.println(failure);
        }
      }
    }
    System.exit(0);
  }
}
