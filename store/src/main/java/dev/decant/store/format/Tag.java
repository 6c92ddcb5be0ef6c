package dev.decant.store.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * A field's number in {@link Tagged}'s encoding, which is its own for good. A reader refuses a field that it does not know,
 * as that might change the meaning of the others, unless its number is {@link #FIRST_HINT} or more.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Tag {
    int FIRST_HINT = 64;

    int value();
}
