package io.raftgraph.testing.simulation;

/** Retries and fallbacks must not prolong the overload that has caused them. */
class CongestionTest {}
