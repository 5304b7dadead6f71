package io.raftgraph.server.api;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import io.raftgraph.protocol.v1.AccessProto;
import io.raftgraph.protocol.v1.GraphServiceGrpc;
import io.raftgraph.protocol.v1.NodeServiceGrpc;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the RPCs of every service of the protocol module, so that a new RPC needs no code here. */
public final class ApiMethods {
  public static final List<ServiceDescriptor> SERVICES = findServices();
  public static final List<ApiMethod> ALL = createMethods();

  private ApiMethods() {}

  /** Returns the method whose request has {@code requestType}. */
  public static ApiMethod getByRequestType(Descriptor requestType) {
    return ALL.stream()
        .filter(method -> method.requestPrototype().getDescriptorForType().equals(requestType))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the methods of the requests in the oneof of {@code type}, by field number. */
  public static @Nullable ApiMethod[] indexAlternatives(Descriptor type) {
    List<FieldDescriptor> fields = type.getOneofs().getFirst().getFields();
    @Nullable ApiMethod[] methods = new ApiMethod[fields.getLast().getNumber() + 1];
    fields.forEach(field -> methods[field.getNumber()] = getByRequestType(field.getMessageType()));
    return methods;
  }

  private static List<ServiceDescriptor> findServices() {
    try {
      Path location =
          Path.of(
              GraphServiceGrpc.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (Files.isDirectory(location)) {
        return loadServices(location);
      }
      try (var jar = FileSystems.newFileSystem(location)) {
        return loadServices(jar.getPath("/"));
      }
    } catch (IOException | URISyntaxException | ReflectiveOperationException e) {
      throw new IllegalStateException("cannot list the generated gRPC classes", e);
    }
  }

  private static List<ServiceDescriptor> loadServices(Path classRoot)
      throws IOException, ReflectiveOperationException {
    String packageName = GraphServiceGrpc.class.getPackageName();
    List<ServiceDescriptor> services = new ArrayList<>();
    try (var classFiles =
        Files.newDirectoryStream(classRoot.resolve(packageName.replace('.', '/')), "*Grpc.class")) {
      for (Path classFile : classFiles) {
        String className =
            packageName + "." + classFile.getFileName().toString().replace(".class", "");
        services.add(
            (ServiceDescriptor)
                Class.forName(className).getMethod("getServiceDescriptor").invoke(null));
      }
    }
    services.sort(Comparator.comparing(ServiceDescriptor::getName));
    return List.copyOf(services);
  }

  private static List<ApiMethod> createMethods() {
    List<ApiMethod> methods = new ArrayList<>();
    Map<Descriptor, RequestSchema> schemas = new HashMap<>();
    for (ServiceDescriptor service : SERVICES) {
      for (MethodDescriptor<?, ?> method : service.getMethods()) {
        var definition =
            ((ProtoMethodDescriptorSupplier) requireNonNull(method.getSchemaDescriptor()))
                .getMethodDescriptor();
        methods.add(
            new ApiMethod(
                methods.size(),
                definition
                    .getName()
                    .replaceAll("(?<=[a-z0-9])([A-Z])", "_$1")
                    .toLowerCase(Locale.ROOT),
                method,
                getPrototype(method.getRequestMarshaller()),
                getPrototype(method.getResponseMarshaller()),
                RequestSchema.create(definition.getInputType(), schemas),
                definition.getOptions().getExtension(AccessProto.role),
                service.getName().equals(NodeServiceGrpc.SERVICE_NAME),
                definition.getInputType().findFieldByName("response_fields") != null));
      }
    }
    return List.copyOf(methods);
  }

  private static Message getPrototype(MethodDescriptor.Marshaller<?> marshaller) {
    return (Message)
        requireNonNull(
            ((MethodDescriptor.PrototypeMarshaller<?>) marshaller).getMessagePrototype());
  }
}
