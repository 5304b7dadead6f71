package io.raftgraph.bulk.archive.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.bulk.BulkException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** Stores the objects below a prefix of an S3 bucket. It contacts no address but the endpoint. */
public final class S3Store implements ObjectStore {
  public static final String SCHEME = "s3://";

  /** S3 allows 10,000 parts, so an object may have 156 GiB. */
  private static final int PART_BYTES = 16 << 20;

  /**
   * An upload's socket has no timeout of its own. Each attempt gets this, and the time of its
   * bytes.
   */
  private static final Duration MIN_UPLOAD_TIMEOUT = Duration.ofSeconds(30);

  private static final int MIN_UPLOAD_BYTES_PER_SECOND = 256 << 10;

  private static final int NOT_FOUND = 404;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final String location;
  private final String bucket;

  /** Empty, or ends with a slash. */
  private final String prefix;

  private final S3Client client;
  private final IntFunction<Duration> getUploadTimeout;

  /** By upload id: the key, with the prefix. */
  private final Map<String, String> earlierUploads = new ConcurrentHashMap<>();

  /**
   * Takes the credentials from the SDK's system properties, environment variables or profile file.
   *
   * @param endpoint null for AWS
   */
  public S3Store(String url, @Nullable URI endpoint, String region) {
    this(
        url,
        endpoint,
        region,
        size -> MIN_UPLOAD_TIMEOUT.plusSeconds(size / MIN_UPLOAD_BYTES_PER_SECOND));
  }

  /** {@code getUploadTimeout} receives the size of an upload in bytes. */
  S3Store(
      String url, @Nullable URI endpoint, String region, IntFunction<Duration> getUploadTimeout) {
    this.getUploadTimeout = getUploadTimeout;
    location = url.replaceAll("/+$", "");
    String[] parts = url.substring(SCHEME.length()).replaceAll("/+$", "").split("/", 2);
    bucket = parts[0];
    prefix = parts.length == 1 ? "" : parts[1] + "/";
    if (bucket.isEmpty()) {
      throw new BulkException(url + " names no bucket; expected s3://BUCKET/PREFIX");
    }
    AwsCredentialsProvider credentials =
        AwsCredentialsProviderChain.of(
            SystemPropertyCredentialsProvider.create(),
            EnvironmentVariableCredentialsProvider.create(),
            ProfileCredentialsProvider.create());
    try {
      var _ = credentials.resolveCredentials();
    } catch (SdkClientException e) {
      throw new BulkException(
          "there are no credentials for %s; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE"
              .formatted(location));
    }
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .credentialsProvider(credentials)
            .region(Region.of(region))
            // The mode AUTO would ask the instance metadata service.
            .defaultsMode(DefaultsMode.STANDARD)
            // Every object has checksums of its own.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(configuration -> configuration.expectContinueEnabled(false));
    client =
        (endpoint == null ? builder : builder.endpointOverride(endpoint).forcePathStyle(true))
            .build();
  }

  @Override
  public byte @Nullable [] readObject(String key) {
    return readBytes(key, null);
  }

  @Override
  public byte @Nullable [] readRange(String key, long offset, int length) {
    return readBytes(key, "bytes=" + offset + "-" + (offset + length - 1));
  }

  private byte @Nullable [] readBytes(String key, @Nullable String range) {
    try {
      return client
          .getObjectAsBytes(request -> request.bucket(bucket).key(prefix + key).range(range))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException e) {
      return null;
    } catch (SdkException e) {
      if (hasStatus(e, RANGE_NOT_SATISFIABLE)) {
        return new byte[0];
      }
      throw convertFailure(key, e);
    }
  }

  @Override
  public boolean createObject(String key, byte[] content) {
    try {
      client.putObject(
          createPutRequest(key, content).ifNoneMatch("*").build(), RequestBody.fromBytes(content));
      return true;
    } catch (SdkException e) {
      if (hasStatus(e, PRECONDITION_FAILED)) {
        return false;
      }
      throw convertFailure(key, e);
    }
  }

  @Override
  public void replaceObject(String key, byte[] content) {
    callServer(
        key,
        () ->
            client.putObject(
                createPutRequest(key, content).build(), RequestBody.fromBytes(content)));
  }

  private PutObjectRequest.Builder createPutRequest(String key, byte[] content) {
    return PutObjectRequest.builder()
        .bucket(bucket)
        .key(prefix + key)
        .contentMD5(computeMd5(content))
        .overrideConfiguration(createUploadTimeout(content));
  }

  /** A bucket with a default Object Lock retention refuses an upload without a checksum. */
  private static String computeMd5(byte[] content) {
    return Md5Utils.md5AsBase64(content);
  }

  private AwsRequestOverrideConfiguration createUploadTimeout(byte[] content) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallAttemptTimeout(getUploadTimeout.apply(content.length))
        .build();
  }

  @Override
  public Upload beginUpload(String key) {
    return new MultipartUpload(key);
  }

  private final class MultipartUpload implements Upload {
    private final String key;
    private final String uploadId;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final List<CompletedPart> parts = new ArrayList<>();
    private boolean isCommitted;

    MultipartUpload(String key) {
      this.key = key;
      uploadId =
          callServer(
                  key,
                  () ->
                      client.createMultipartUpload(
                          request -> request.bucket(bucket).key(prefix + key)))
              .uploadId();
    }

    @Override
    public void writeBytes(byte[] content) {
      if (buffer.size() >= PART_BYTES) {
        uploadPart();
      }
      buffer.writeBytes(content);
    }

    private void uploadPart() {
      int number = parts.size() + 1;
      byte[] content = buffer.toByteArray();
      String tag =
          callServer(
                  key,
                  () ->
                      client.uploadPart(
                          request ->
                              request
                                  .bucket(bucket)
                                  .key(prefix + key)
                                  .uploadId(uploadId)
                                  .partNumber(number)
                                  .contentMD5(computeMd5(content))
                                  .overrideConfiguration(createUploadTimeout(content)),
                          RequestBody.fromBytes(content)))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
      buffer.reset();
    }

    @Override
    public void commit() {
      uploadPart();
      callServer(
          key,
          () ->
              client.completeMultipartUpload(
                  request ->
                      request
                          .bucket(bucket)
                          .key(prefix + key)
                          .uploadId(uploadId)
                          .multipartUpload(upload -> upload.parts(parts))));
      isCommitted = true;
    }

    @Override
    public void close() {
      if (!isCommitted) {
        abortUpload(prefix + key, uploadId);
      }
    }
  }

  @Override
  public List<String> listNames(String directory) {
    String start = directory.isEmpty() ? prefix : prefix + directory + "/";
    return callServer(
        directory,
        () ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(start).delimiter("/"))
                .stream()
                .flatMap(
                    page ->
                        Stream.concat(
                            page.contents().stream().map(S3Object::key),
                            page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(key -> key.substring(start.length()).replace("/", ""))
                .filter(name -> !name.isEmpty())
                .sorted()
                .toList());
  }

  @Override
  public void deleteObjects(String key) {
    callServer(
        key,
        () -> {
          client
              .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix + key + "/"))
              .forEach(this::deletePage);
          return client.deleteObject(request -> request.bucket(bucket).key(prefix + key));
        });
  }

  private void deletePage(ListObjectsV2Response page) {
    List<ObjectIdentifier> objects =
        page.contents().stream()
            .map(object -> ObjectIdentifier.builder().key(object.key()).build())
            .toList();
    if (!objects.isEmpty()) {
      List<S3Error> errors =
          client
              .deleteObjects(
                  request -> request.bucket(bucket).delete(delete -> delete.objects(objects)))
              .errors();
      if (!errors.isEmpty()) {
        throw SdkClientException.create("cannot delete an object: " + errors.getFirst());
      }
    }
  }

  @Override
  public void prepareWrites() {
    callServer(
            "",
            () ->
                client
                    .listMultipartUploadsPaginator(request -> request.bucket(bucket).prefix(prefix))
                    .uploads()
                    .stream()
                    .toList())
        .forEach(upload -> earlierUploads.put(upload.uploadId(), upload.key()));
  }

  /** The parts of an unfinished upload would keep erased data. */
  @Override
  public void discardEarlierUploads(Predicate<String> isOwnKey) {
    earlierUploads.forEach(
        (uploadId, fullKey) -> {
          // The prefix may be the bucket's root, where other programs have uploads.
          if (isOwnKey.test(fullKey.substring(prefix.length()))) {
            abortUpload(fullKey, uploadId);
          }
          earlierUploads.remove(uploadId);
        });
  }

  private void abortUpload(String fullKey, String uploadId) {
    try {
      client.abortMultipartUpload(
          request -> request.bucket(bucket).key(fullKey).uploadId(uploadId));
    } catch (SdkException e) {
      if (!hasStatus(e, NOT_FOUND)) {
        throw convertFailure("", e);
      }
    }
  }

  @CanIgnoreReturnValue
  private <T> T callServer(String key, Supplier<T> call) {
    try {
      return call.get();
    } catch (SdkException e) {
      throw convertFailure(key, e);
    }
  }

  private static boolean hasStatus(SdkException failure, int status) {
    return failure instanceof S3Exception response && response.statusCode() == status;
  }

  private UncheckedIOException convertFailure(String key, SdkException failure) {
    return new UncheckedIOException(
        new IOException(location + "/" + key + ": " + failure.getMessage(), failure));
  }

  @Override
  public String getLocation() {
    return location;
  }

  @Override
  public void close() {
    client.close();
  }
}
