package flotilla;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A name or a value, which never changes. Keys are ordered as these are, by their unsigned bytes. */
public final class Bytes implements Comparable<Bytes> {
  public static final Bytes EMPTY = new Bytes(new byte[0]);

  final byte[] array;

  Bytes(byte[] array) {
    this.array = array;
  }

  /** Copies them. */
  public static Bytes of(byte[] bytes) {
    return new Bytes(bytes.clone());
  }

  /** As UTF-8. Half of a surrogate pair is refused, since it would become another name. */
  public static Bytes of(String text) {
    try {
      ByteBuffer encoded = UTF_8.newEncoder().encode(CharBuffer.wrap(text.toCharArray()));
      byte[] bytes = new byte[encoded.remaining()];
      encoded.get(bytes);
      return new Bytes(bytes);
    } catch (CharacterCodingException cause) {
      throw new IllegalArgumentException("the text has half of a surrogate pair", cause);
    }
  }

  public int size() {
    return array.length;
  }

  /** A copy. */
  public byte[] toArray() {
    return array.clone();
  }

  /** As UTF-8. */
  @Override
  public String toString() {
    return new String(array, UTF_8);
  }

  @Override
  public int compareTo(Bytes other) {
    return Arrays.compareUnsigned(array, other.array);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes bytes && Arrays.equals(array, bytes.array);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(array);
  }
}
