package flotilla;

/** A key with its value. */
public record Item(Bytes key, Bytes value, long version) implements Watched {}
