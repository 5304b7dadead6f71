package io.raftgraph.bolt.codec;

/** PackStream's marker bytes, and the tags of its structures. */
final class Markers {
  // The low four bits of a tiny marker hold the size.
  static final int TINY_STRING = 0x80;
  static final int TINY_LIST = 0x90;
  static final int TINY_MAP = 0xA0;
  static final int STRUCTURE = 0xB0;
  static final int MAX_TINY_SIZE = 15;
  static final int MIN_TINY_INTEGER = -16;

  static final int NULL = 0xC0;
  static final int FLOAT = 0xC1;
  static final int FALSE = 0xC2;
  static final int TRUE = 0xC3;

  // The low two bits of these markers are the binary logarithm of the next field's width.
  static final int INTEGER = 0xC8;
  static final int BYTES = 0xCC;
  static final int STRING = 0xD0;
  static final int LIST = 0xD4;
  static final int MAP = 0xD8;

  static final int NODE = 'N';
  static final int RELATIONSHIP = 'R';
  static final int UNBOUND_RELATIONSHIP = 'r';
  static final int PATH = 'P';
  static final int DATE = 'D';
  static final int TIME = 'T';
  static final int LOCAL_TIME = 't';
  static final int DATE_TIME = 'I';
  static final int DATE_TIME_WITH_ZONE_ID = 'i';
  static final int LOCAL_DATE_TIME = 'd';
  static final int DURATION = 'E';

  private Markers() {}
}
