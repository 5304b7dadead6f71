package io.raftgraph.engine.runtime;

import java.nio.file.Path;

/**
 * What a node knows before it reads its disk.
 *
 * @param witnessDirectory a directory whose content ends with the machine's boot
 */
public record NodeConfig(
    int nodeId, int loopCount, Path dataDirectory, Path witnessDirectory, Settings settings) {}
