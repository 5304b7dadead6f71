package io.raftgraph.cli.request;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** The options that every command that reads the graph accepts. */
abstract class ReadCommand implements Callable<Integer> {
  @Mixin ConsistencyOptions consistency = new ConsistencyOptions();
  @Mixin JsonRequestOptions json = new JsonRequestOptions();
  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();
}
