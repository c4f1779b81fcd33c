package flotilla;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys from one moment.
 *
 * @param next the start of the next page, or in reverse its end, unless this is the last
 */
public record KeyPage(List<Item> items, @Nullable Bytes next) {}
