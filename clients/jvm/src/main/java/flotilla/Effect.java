package flotilla;

/**
 * What one write of a batch did.
 *
 * @param version a key's new version, a record's or a marker's position, or a log's trim mark
 * @param counter the new value after an increment, and otherwise 0
 */
public record Effect(long version, long counter) {}
