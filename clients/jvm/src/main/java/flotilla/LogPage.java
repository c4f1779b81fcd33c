package flotilla;

import java.util.List;

/**
 * A part of a log.
 *
 * @param records oldest first, whichever way the log was read
 * @param trimmedBefore the log's trim mark, if the range reached below it, and otherwise 0
 * @param more whether a limit ended the page, so that the range may hold more
 * @param end the position of the log's last record, which may be a marker, or 0 if it has none
 */
public record LogPage(List<LogRecord> records, long trimmedBefore, boolean more, long end) {}
