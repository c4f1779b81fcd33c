/** A client for Flotilla. Begin with {@link flotilla.Client#connect(String)}. Nothing is null unless it is marked so. */
@NullMarked
package flotilla;

import org.jspecify.annotations.NullMarked;
